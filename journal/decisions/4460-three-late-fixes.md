# 4460: Parked rows end the way back, a drop waits for silent shards, and a copy's mark stays with the copy

Testers who had not written the code found all three on real processes.

## Parked rows and release 0.4.0

Parking needs no level, since a halted catalog cannot finalize ([4260](4260-catalogs-are-never-merged.md)). But 0.4.0 ignores the note on a parked table. After `recover` at level 2 and the documented way back, the next change of tables took 518 parked rows to 0.

| Option | Verdict |
|---|---|
| Refuse to park before `finalize` | A halted catalog could then never be recovered. |
| `recover` raises the floors | It misses a shard that parks on a late return. |
| A node raises its floor when it gets a table in doubt | It covers every folder that has such rows. But the other nodes could go back, and be given that shard. |
| **Both of the last two** | The plan says so. The node's floor is durable before the entry that parks. |

A shard that parks on a late return raises only its own nodes' floors. `upgrade status` then says that there is no way back, but nothing stops 0.4.0 on the other nodes. The same holds if that shard returns with a replica that still runs 0.4.0.

## A drop beside a silent shard

Silence towards one client does not show that a shard serves nobody ([4450](../reviews/4450-a-second-reading.md)). The rule of 0.4.0 is back: a drop passes over a shard only if most of its nodes refuse connections or say that they have no replica.

## The follower's mark

The mark is a reserved name, and those go with the table's name in a swap or a restore. It cannot hold the table's ID, since the draft is named before it has one.
So at level 3 the catalog removes the mark from any table that takes a name, unless that table was a draft for it. A copy that is restored in place loses its mark too, and the follower then never drops it.
Level 2 must apply changes as 0.4.0 does, so the fault remains until `finalize`.
