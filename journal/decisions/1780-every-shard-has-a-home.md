# 1780: Every shard has a home

> **Partly superseded** by [6050](6050-orphans-stay-with-their-survivors.md). The shards of a set that has lost a node now stay with its survivors.

**Problem.** Only `init` knew of replica sets. The planner moved one replica at a time towards an even load, so a zone's absence turned
50 sets into 458 for good, with five times the packets. With zones, a node with two replicas gave none away, so doubling moved nothing.
A plan compared every node with every replica, and took up to 2.6 s at 1,536 nodes and 8,192 shards, which deposed its author.

**Options.**

1. *Add a move that mends sets.* Not built. A single replica's move between two whole sets always makes things worse first, so a local search needs
   swaps, and they fight the rule on load.
2. *Keep the sets in the map.* Not built: it changes a stored format, and `recover` would have to maintain it.
3. *Derive an aim, and let every move head there.* Chosen. The active nodes are divided into sets, keeping those together that already share shards
   (`sets.rs`, which `init` now uses too). Each shard gets one set as its home (`homes.rs`). A repair or a drain picks its node in the home, and the
   other replicas follow. A shard moves between sets with all its replicas at once. Only within a set that has spares do single replicas even out.

Nodes that all come in one zone, or on one host, can make no set by themselves. They take the place of members of other sets, which then join them.
The leader remembers the sets until the nodes change, so moves that are half done do not shift the aim. A new leader derives them again.

**Results,** from the planner alone, compiled with a driver that completes each plan's moves. Three zones. The times are CPU time in one run on a busy machine.

| | sets before | sets now | copies now | longest plan before | now |
|---|--:|--:|--:|--:|--:|
| 150 nodes, 512 shards: a zone is rebuilt | | 36 | 684 | | 1 ms |
| and returns | 489 | 50 | 773 | | 2 ms |
| 1,536 nodes, 8,192 shards: a zone is rebuilt | | 344 | 10,913 | 206-699 ms | 22 ms |
| and returns | 7,998 | 512 | 10,913 | 366-1,142 ms | 30 ms |
| doubling to that size | | 512 | 12,288, the least | 1,179-2,643 ms | 17 ms |
| one node lost | | 514 | 60 | | 13 ms |
| 100 nodes replaced within the grace period | | 512 | 1,600, the least | | 25 ms |
| 100 nodes replaced after their repair | | 512 | 7,437 | | 30 ms |

**The price** is copies. A lost node's 16 replicas are repaired by 16 copies as before, but its two partners then have no set, and 44 more copies follow
in the background. A loss and a later replacement cost 74 copies where 32 would do. A zone that is rebuilt and returns costs 2.7 times its data, where it cost twice.
[Waiting for the zone](1781-a-zone-is-waited-for.md) avoids that mostly. A set with spares holds several combinations of its nodes, up to ten for five nodes without zones,
so below about 150 nodes the count can be more than a tenth above the fewest.

While memory is short, sets stay mixed: 1,717 where a zone of a cluster that was 64% full was rebuilt in part, and 2,703 where only 193 of its 512 nodes had come back.
Both returned to 512 with the whole zone, though that return in four stages took 25,000 copies. No plan of those runs took over 59 ms.

**Hosts.** Two replicas on one host are forbidden once the cluster has as many hosts as replicas, and three at least. A dead host counts, so a cluster of three machines
waits for a third. A host is taken to lie in the zone of its first node, since the greedy spreading is only best when hosts nest in zones.

**Ranges and capacities.** A shard weighs as much as its range is wide. The room that bounded tables reserve is part of the sizes that nodes announce, so the planner needs no rule for it.

**What failed.** Property tests found three things. Letting any move make a node as full as its partners flapped against the relief of full nodes, so only repairs may.
Spares that chose the smallest set, rather than their old one, moved replicas under each new leader. And a set's only shard moved to an empty set that was a little larger.
