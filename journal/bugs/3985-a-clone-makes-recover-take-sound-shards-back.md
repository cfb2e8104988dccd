# 3985: A clone made `recover --from` take sound shards back to the snapshot

**Found by** the tester of the fix of [3920](3920-recover-serves-a-restored-table-as-initial-values.md), which caused it. It was never released.

**How it showed.** In memory mode: a snapshot after one push, checkpoints after ten, a clone, and a crash of all nodes. `recover --from SNAPSHOT --empty`
took the table back to one push on every shard, and the clone was empty all the same.

**Cause.** One test decided both whether a shard stays closed and whether a snapshot replaces it. A single lacking table met it, but a snapshot replaces every table.

**Fix.** A snapshot replaces a sound replica or checkpoint only if that is from before every present table was created (`may_refill` in `admin/src/remains.rs`).
Otherwise the shard stays closed, and the plan names the harmless ways out: drop the lacking tables, or add `--empty` and load them again.
Asking whether the snapshot has the lacking table would not do, as the restore of one small table would still take all others back.

**Test.** `test_a_snapshot_replaces_no_checkpoint_for_the_sake_of_a_clone` in `tests/test_recover_after_restore.py`.

**Cost.** Such a shard cannot take only the lacking table from a snapshot, and restoring that table takes it back on all shards.
What is left wins even over a newer snapshot, as it does where no table is lacking.
