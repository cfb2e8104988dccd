# 0065: Whole replica sets

> **Partly superseded** by [1780](1780-every-shard-has-a-home.md). Repairs and new nodes now keep the replica sets whole.

**Problem.** `init` wrote the nodes down the columns of one table. That gave disjoint sets only when the numbers happened to fit: 159 nodes
had 53 sets, and 160 nodes had 160, with four partners for each node. A client then needs more messages for a step, and a node more links.

**Choice.** The nodes are divided into sets first, each taken from the largest zones. The one or two that are left join one set, which the old
algorithm then lays out as a small cluster. Each shard goes to the set whose busiest node would then have the fewest. The catalog stays within
one set. Clusters of up to five nodes are placed as before.

**The planner had to learn it too.** In three zones a spare can only share one place, so it has half a load, and the planner at once began to
fill it from other sets. That joins sets and leaves the busiest node as busy. With zones it now gives nodes new partners only to relieve one that is
15% over the mean of the busiest zone, or to use an empty one.

**What cannot be had.**

- The busiest node within 1.15 times the mean, where a node has few replicas. 512 shards on 1,000 nodes are 1.54 each, and some must have 2.
  The tests ask for 1.15 times the mean or the least that any placement can do, whichever is more.
- The same in four zones, when two nodes are left over: two of that set's five share a zone, so the cluster is a little short of a node's room.
  With 512 nodes and 512 shards, one set has 4 replicas a node where 3 would do. The test of exact evenness moved from 128 such nodes to 124.
- At most five nodes outside whole sets, where zones differ by several nodes. The spares are then dealt out, and the sets still share no node.

**Not done.** Repairs and new nodes still move one shard at a time, so sets blur as nodes come and go.
