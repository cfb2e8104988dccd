# 6050: The shards of a broken set stay with its survivors

## The problem, and how we knew

On 513 servers a destroyed one took [145 s after the grace period](../measurements/4921-where-the-time-goes-at-full-size.md) to heal, where the target is 60.
Each of its three shards was copied once, and then moved whole into another set by two more copies, which took 35 to 70 s on busy servers. [1780](1780-every-shard-has-a-home.md) had accepted that price to keep the sets whole.
Nine nodes thus got a fourth shard, while the two survivors went idle. And since ties went by number, they were those of sets 0, 1 and 2, which hold the seeds and the catalog.

## The options

1. *Copy all three replicas to the new set at once.* Not built. It saves a round, but the first copy then competes with two that restore no redundancy.
2. *Move whole only after ten grace periods,* as for a zone. Not built. It needs a clock, and the late move still triples the number of nodes that get more work.
3. *Leave each shard with the survivors, and borrow one place.* Chosen. The place goes to the emptiest node, then to one whose set has neither a seed nor the catalog, and then to the least busy set.
   A shard goes home only if some node has two replicas fewer than one of its own, and could relieve it. That follows from the map alone, so a new leader agrees.

Emptiness comes before the catalog, because a fourth replica costs a node a quarter more work, and a third costs it nothing that the others do not carry.

## Figures

These are the planner's copies for the loss of one node, and then for its replacement. The most replicas on any node were the same, but for 513 nodes in three zones, where three nodes have a fourth in place of nine.

| nodes, shards, zones | replicas lost | before | now | most partners of a node, before and now |
|---|--:|--:|--:|--:|
| 513, 512, three | 3 | 9 + 6 | **3 + 3** | 4, 4 |
| 513, 512, none | 3 | 7 + 4 | 3 + 3 | 4, 4 |
| 12, 12, three | 3 | 9 + 9 | 3 + 3 | 4, 4 |
| 12, 48, three | 12 | 36 + 32 | 12 + 12 | 4, 4 |
| 12, 48, none | 12 | 22 + 20 | 17 + 14 | 4, 10 |
| 24, 96, three | 12 | 42 + 38 | 12 + 12 | 4, 8 |
| 24, 96, none | 12 | 24 + 22 | 12 + 12 | 4, 13 |
| 26, 96, three | 12 | 30 + 6 | **44** + 6 | 3, 3 |

On the rig, one of 12 servers was destroyed at 60% load (`sets.py lost --load 0.6 --grace 10 --rows 2400000 --seconds 90`).
The new build had overflow checks, and the old one did not. No step failed.

| | copies | seconds after the grace period until healthy, and until nothing moves | slowest push | skipped steps | elections |
|---|--:|--:|--:|--:|--:|
| before | 9 | 11, 25 | 4.7 s | 7 | 7 |
| before, beside a compiler | 9 | 13, 27 | 6.7 s | 59 | 7 |
| **now** | 3 | 11, 11 | 0.6 s | 0 | 1 |
| **now** | 3 | 13, 13 | 0.6 s | 0 | 1 |
| now, beside a compiler and the simulator | 3 | 65, 65 | 7.1 s | 312 | 18 |

In the last run, leads went to and fro among nodes that seemed slow. We blame the other work on its cores, since the next two runs had none of it.
The rig's cluster was healthy as soon before, since it stayed so during the needless moves. The one at full size did not, and has yet to be run again.

## What it costs

- Until the node is replaced, each survivor has a partner for each lender, and each borrowed place adds two pairs of nodes whose failure stops a shard. `status` and the metrics count the sets that share a shard as one.
- If spares were waiting, as among the 26 nodes, they form a set with the survivors. Some replicas are then borrowed first and go home later, which takes more copies than before.
- In 2 of 270 losses among 5 to 19 nodes without zones, one node was left with a replica more than it need have.

## What failed

The first rule let a shard stay unless its *home* was emptier. Homes count a borrowed shard in full, so they looked fuller than they were, and 24 of those 270 cases ended uneven.
Comparing with every node left 18, since the survivors themselves were often the emptiest. Where the zones allow, they now count as takers too.
