# 5702: After `recover`, a lifetime that a lost `alter` had replaced deleted live rows (K2)

**Found by** the review of the limits, which had listed it as having no fix.

**How it showed.** A table's `max_rows` was lifted, every disk that knew was lost or went back, and `recover` restarted the catalog. The table then evicted by its old bound.

**Cause.** Only a shard that remembered a laxer lifetime held the map's for unconfirmed.

**The fix that we took back.** Commit 57426740 had the map list the suspended lifetimes, and every shard treated those as unconfirmed. The tester of the fixes to `recover` found that it lost more than it saved:

- An unconfirmed table has no lifetime, so it forgets which rows are cold. After any `recover` of a small cluster, the confirmation evicted 615 of 1,000 rows that were pushed in every step. Release 0.5.0 kept them all, and this loss needed no lost `alter`.
- `recover --from` loaded the snapshot under the suspended bound, and kept 1,972 of 20,000 rows.
- A restore, a clone and an `alter` of `admit_after` each applied the bound.

The model had passed, because it knows only whether a table is bounded. The first and the last fault also hold, by reading, for a lifetime that is unconfirmed after the catalog has gone two ways.

**What a fix needs.** A table must be able to keep its rows' ranks while it deletes nothing, and a table that is loaded or cloned must inherit the doubt.

It has since been fixed in that way: see [6351](6351-an-unconfirmed-lifetime-lost-its-ranks.md).
