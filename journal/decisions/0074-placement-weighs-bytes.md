# 0074: Placement weighs bytes

> **Partly superseded** by [1780](1780-every-shard-has-a-home.md), which moves replicas by whole sets, and by [4590](4590-one-price-for-a-replica.md), which prices a replica in one place.

**Problem.** The planner counted replicas, and knew of memory only once a node was at its limit. A full voter makes its
shards refuse pushes, so a repair, a drain, a hot shard or one small node could stop training (at b37f62a).

**Options.**

1. *Balance the bytes in use.* They change all the time, and differ between replicas of one shard, so placement would never
   be at rest, and would break up the replica sets of 065 for a few percent. Not built.
2. *Shares by limits, and bytes as a constraint.* Chosen. Limits are in the map and hardly change. Hashing makes shards alike,
   so counts over sizes even out the bytes too. Limits within a fifth are one size, so equal nodes are placed exactly as before.

**The rules.** A move may fill a node to 90%, counting all that is on its way and nothing that has yet to leave. One that only
evens out load stops at 80%, unless it evens out memory too. Replicas leave above 95%. The gap keeps them from coming back.
These figures are judgement, and were not measured. A repair that has no room in its own zone goes to another, because two replicas
in one zone are better than two in all, and `status` warns of it.

A drain is judged by the catalog's leader, which runs the planner to the end on a map with the drain in it. The same run gives
`status` its figure, so the two cannot disagree. It waits for changes that are still in the log, so two drains at once are both counted.

A node cannot tell from an invitation whether it held the shard. It goes by the group: if no voter gives way for it, the place
is its own, and it may pass its limit by a quarter of its slack.

**Replica sets.** A repair scatters a dead node's replicas, which is the quickest. The balancer now takes first the replicas
whose nodes share least with the rest of their groups, so the next new node collects exactly those.

**Wrong guesses.**

- A replica's size was first its rows and its state. A node with just the memory that `status` asked for then filled up: each
  copy ends with a checkpoint, whose head holds the state once more.
- The advice first left the new node at exactly 90%. On real processes rows grew meanwhile, and the last replica never fitted. It
  now aims at 80%.
- `init` first rounded shares otherwise than the balancer, which would have mixed two whole sets of unequal nodes at once for
  the sake of one shard. Both now use `room::level`.
