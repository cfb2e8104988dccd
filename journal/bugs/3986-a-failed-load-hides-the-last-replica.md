# 3986: A failed `recover --from` hid the last whole replica

**Found by** the tester of the fix of [3920](3920-recover-serves-a-restored-table-as-initial-values.md), which caused it. It was never released.

**How it showed.** A shard's last replica had missed a clone. `recover --from` chose its node for the load, and failed on a damaged file.
The next `recover --empty` found only an old checkpoint there, and the other table lost its rows.

**Cause.** A node gives up its replica before the snapshot's first row comes, and the plan now sent a snapshot where a whole replica had rows.

**Fix.** That of [3985](3985-a-clone-makes-recover-take-sound-shards-back.md): no load is planned over a replica that has any present table, so a failed one hides no row of them.

**Test.** `test_a_damaged_snapshot_does_not_cost_the_last_replica_that_missed_a_clone` in `tests/test_recover_after_restore.py`.

**Cost.** None beyond that of 3985. The command enforces the rule, when it plans and again before it gives orders. The node does not check it.
