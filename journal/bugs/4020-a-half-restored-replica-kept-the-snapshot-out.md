# 4020: `recover --from` refused a replica that died during a restore

**Found by** the tester of the fix of [3985](3985-a-clone-makes-recover-take-sound-shards-back.md), which caused it.

**How it showed.** A follower was killed during the restore of the only table, and the other two replicas were lost after it. `recover --from` left the shard closed, to save "rows that `--from` would lose".

**Cause.** A source counted as having every table that was created before its version of the tables. But a restore creates its table before it loads the rows.

**Fix.** A table counts only if the source has it in place (`predates_all_tables` in `admin/src/remains.rs`). One other table that the source does have still keeps the snapshot out, as 3985 needs.

**Test.** `a_snapshot_replaces_a_half_restored_replica_unless_it_has_another_table`, and `test_a_half_restored_replica_does_not_keep_the_snapshot_out`.

**Cost.** A source that had loaded its last row, but had not heard that the table was in place, is replaced too. It has no push to that table.
