# 4010: Replicas from before a `recover` gave way to a map

**Found by** the simulator (`--rollbacks --seed 8001940`), and repeated by a tester on real processes.

**How it showed.** All of a shard's nodes went back to disks from before a `recover` that other nodes remembered. They deleted the shard's rows.

**Cause.** The map showed a majority of the later history, and that sufficed to delete a replica or a checkpoint of the replaced one. But no disk had the later history any more.

**Fix.** Such a replica retires if only a map tells of its successors. Its checkpoint becomes a spare, which goes when a listed voter answers, or a whole copy takes its place. A replica that has no room for that checkpoint asks the voters too, so that it does not hold the node's log for good. That costs one more checkpoint, and its disk until then. No format changes.

**Left.** In 5 of 20 runs, the next `recover` refused, since the shard served or its replica changed after the plan was drawn. The test on real processes is an expected failure for that. The map alone still ends the catalog's replicas, the log of a replica that was given up (`go_on_without`), former members within one history, and the children of abandoned splits.

**Tests.** `replicas_from_before_a_recover_do_not_give_way_to_a_map`, `test_recover_keeps_the_replica_that_its_plan_starts_from`.
