# 5702: After `recover`, a lifetime that a lost `alter` had replaced deleted live rows (K2)

**Found by** the review of the limits, which had listed it as having no fix.

**How it showed.** A table's `max_rows` was lifted, every disk that knew was lost or went back, and `recover` restarted the catalog. The table then evicted by its old bound.

**Cause.** Only a shard that remembered a laxer lifetime held the map's for unconfirmed.

**Fix.** From level 4 on, the map that `recover` orders lists the suspended lifetimes, and every shard treats those as unconfirmed. See [5701](../decisions/5701-the-limits-of-recover-again.md) for when. The `alter` itself stays lost.

**Tests.** `test_an_alter_that_no_disk_remembers_costs_no_rows`, and the rule `suspends` in `crates/model/src/parking.rs`.
