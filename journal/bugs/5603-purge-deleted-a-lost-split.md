# 5603: `purge` deleted the replicas of a shard that the map had lost (L125)

**Found by** the tester of the operator's tools.

**How it showed.** After a `recover` from a map that was older than a split, the alarm advised a purge of the child. `purge --yes` deleted all three replicas, and half of the table was gone.

**Cause.** `purge` took the map's shards for all there are, and found the parent healthy. `recover` first settles the ranges by what the replicas say, and would have taken the child back.

**Fix.** `purge` judges by the same settled map, and spares all files while its ranges differ from the catalog's. It also spares those of a shard that has lost a table's rows. The alarm for such a child advises `recover`.
`drain` no longer calls a node empty while it has files set aside, since the next step of a shrink deletes its disk.

**Tests.** `tests/old_disks/test_purge.py`.
