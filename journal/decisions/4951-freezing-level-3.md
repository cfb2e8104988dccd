# 4951: What the freeze of level 3 and the samples hold

The samples of messages are forged, so they cover new variants by themselves. The logs behind `states.txt` and `rows.txt` are written by hand,
and had none of level 3's entries. No level had a log of the catalog, though most new entries go there.

- `states.txt` now has a shard's log with writers' IDs, the three marks of loads and all four doubts. It also has a catalog's log with
  keyed edits, several creations at once, `Replace`, all four rulings and a forgotten writer's ID.
- No entry of level 3 computes rows in a new way. But two changes of the tables are new: one parks a table, and one gives its ID to a rival. `rows.txt` has both.

The sample `level-2` was written by b2ae8cc3, 246 commits before the release, and `golden/level-2` changed in between. So 41a38813 got a sample of its own.
Both new samples add tables with a history (a swap, an `alter`, a clone, a restore, a drop, a reused writer's name and a quota), once before the checkpoints and once only in the log.

The tests used to see optimizer state only through one more step. They now also export each table, and compare every row and its state with the old release's export.

No sample has a parked table, since that takes six nodes and a catalog that has gone two ways. `states.txt` fixes its bytes.
