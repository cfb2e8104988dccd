# 3006: In memory mode, `status` did not show a hung disk

**Found by** the tester of the servers' core.

**How it showed.** On a node without a replica of the catalog, a disk hung for 45 s and `status` named no problem.

**Cause.** Only nodes with a log probed their disks.

**Fix.** Every node with a replica does. A late probe does not count as delay on a node whose replicas are all in memory, so it costs no election.

**Cost.** One empty sync every few seconds.

**Test.** `in_memory_mode_a_hung_disk_shows_on_any_node_and_fails_no_call`.
