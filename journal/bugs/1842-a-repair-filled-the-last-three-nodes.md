# 1842: A repair filled the last three nodes

**How it showed.** `test_a_repair_that_fits_nowhere_waits_for_the_memory_that_status_asks_for` found a node 98% full, after one of four nodes was lost at 78%. It passed whenever the shards' sizes happened to leave the last step under 96%.

**Cause.** When only as many nodes as replicas are left, each must hold every shard, so the planner lifted the cap of 80%. That is meant for a cluster of three whose dead node has been replaced. A cluster of four that has lost one looks the same.

**Fix.** The cap is lifted only on a node that can hold all the shards. The test is unchanged, and the planner has a unit test.

**What remained.** Four nodes that are 60 to 75% full do fit on three, and a repair still filled those beyond 80%. The map cannot tell that case from the replaced node.

**The second fix** removed the exception. It was needed only because full survivors gave replicas to the new node during the grace period, and then could not take them back.
So full nodes are no longer relieved while only as many nodes answer as a shard has replicas. The price is that such a cluster stays full until its silent node returns.
