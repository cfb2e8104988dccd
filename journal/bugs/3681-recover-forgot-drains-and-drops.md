# 3681: `recover` of the catalog forgot drains and drops

**Found by** a tester of the core (drains), and by reading the fix of [3336](3336-recover-undid-an-alter.md) (drops).

**How it showed.** After all of the catalog's disks were lost, a drained node returned as active, and took replicas. And if a shard's only replica was older than 32 leaders of the catalog, the tables that had been dropped since came back.

**Cause.** The nodes that have left were only in the catalog's state. And a map that has forgotten a replica's claim cannot tell a dropped table from one of another line of maps, so it kept both.

**Fix.** The map has [tombstones](../decisions/3684-tombstones-in-the-map.md) for both. A table that is known to be of another line is still kept.

**Tests.** `test_a_drained_node_returns_drained_after_recover`, `test_a_shards_only_replica_brings_no_table_back_however_old_it_is`.

**Cost.** Up to 256 addresses and 4,096 IDs in each map. What was removed at level 1 has no tombstone.
