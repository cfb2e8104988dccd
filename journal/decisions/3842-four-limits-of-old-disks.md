# 3842: Four limits of old disks that stay

> **Partly superseded** by [4200](4200-erase-only-with-proof.md) for unreadable pushes, by [4201](4201-a-rebooted-catalog-hears-most-nodes.md) for a second cluster, and by [4260](4260-catalogs-are-never-merged.md) for dropped tables.

Each takes disks that are old or were put back, and has a story that is expected to fail.

## Removed nodes can form a second cluster

If they held most of the catalog, no fix exists ([428](../bugs/0428-former-members-out-of-reach.md)). Nor does one for a machine that is restored with its memory ([425](../bugs/0425-a-copied-mark.md)).
That left nodes which never held the catalog, and whose old disks return to the very marks that they left behind. [3339](../bugs/3339-removed-nodes-passed-over-the-catalog.md) named a rule for them that had not been tried.

**Built.** After every restart, and not only after a reboot, a replica waits for the catalog or for a majority of checked voters. That is one line in `Trust::begin_probation`.

**What happened.** Old disks with their marks no longer served. 200 seeds of the simulator passed, but three of the 24 stories on the catalog and on marks failed.
One only expects the old rule. In the other two, `a_shard_drops_no_table_for_a_catalog_that_has_gone_another_way` and `recover_keeps_a_restored_table_that_the_catalog_takes_for_staged`,
a shard whose majority was up on current disks never answered again. Its processes had restarted, and the catalog had halted.

**Why it was dropped.** It breaks the promise that other shards keep serving while one group has no majority, and does so after mere crashes of processes. No narrower rule exists. Take two histories:

1. The processes of A, B and C crash and start again, while the catalog is out of reach.
2. Their volumes move to other machines, and the shard is moved away and takes pushes. Copies of the volumes from the time of the move return to the first machines, while the catalog is out of reach.

Disks, marks and messages are the same in both. Only the time since the crash may differ, and a process may stay down for as long as it likes.

## `recover` of the catalog can bring back a table that was dropped long ago

That takes a drop without a [tombstone](3684-tombstones-in-the-map.md), so one at level 1 or over 4,096 drops ago. And a shard's best replica must have been away since before the drop, and for 32 leaders of the catalog. Take two histories, which both end with the catalog's disks lost:

1. A table is created, and A goes down. The table is dropped, and 32 leaders change the map.
2. A table is created, and A goes down. The catalog goes back to before the table, and 32 leaders change the map.

A has the same disk in both, and the map has forgotten the reigns that differ. In the first the table must go, and in the second its rows are acknowledged data.
Level 1 cannot record the drop, since it stores what 0.3.0 does, and a longer list only moves the other bound. So `recover` takes the side that can be undone: it keeps the table, and its plan names it.
The story is `recover_brings_back_no_table_whose_drop_has_left_no_tombstone`.

## Unreadable pushes of removed nodes, and a rollback after a million leaders

[887](../bugs/0887-pushes-that-nobody-can-check.md) has a pair of histories for each that no node can tell apart. They still hold, so nothing was built.
