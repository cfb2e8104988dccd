# 0016: A hot shard counts as several

**Problem.** Hashing and deduplication take care of hot IDs: the busiest node used 1.01 times the mean CPU on `standard`,
and 1.02 to 1.04 on `steep` (the runs of 015). But IDs can crowd into one shard. Its pulls spread over its replicas by
themselves; its pushes cannot, and its three nodes still carried a full share of other shards.

**Options.** Planning on the loads themselves would make every wobble a reason to copy a shard, and would lose the
argument that the planner comes to rest. So the loads become whole-number **weights** that hardly ever change, and the
planner evens out weights where it evened out counts. Nodes put their shards' rows a second into their announcements,
and the catalog's leader keeps them in memory only. `placement/heat.rs` has the rules:

- A shard weighs 1 unless it has three times the median load and 50,000 rows a second.
- A weight rises after 6 samples in a row for leadership, and after 20 for replicas. It falls after 120 and 1,200.
- Weights add at most a quarter to the total, since other nodes must find the memory.
- A new leader of the catalog evens nothing out while a weight may be about to rise. So it does not undo the last one's work.

**Measured** with `embedps bench --workload hot-shard`: 12 nodes, 96 shards, 16 workers, 2 million rows, memory durability,
10 s after a warm-up of 22 s, three alternating runs. The middle rows are 37d2cca with `EMBEDPS_EXPERIMENT=ignore-heat`
and `move-leaders-only`. **The 20 cores were shared with other work**, at load averages of 16 to 37.

| | busiest node over the mean: rows | CPU | p99 of pulls that avoid the hot shard, ms |
|---|---|---|---|
| no hot shard (`--hot-factor 1`, 5% fewer rows) | 1.01, 1.01, 1.01 | 1.03, 1.02, 1.03 | 38, 5, 5 |
| hot, nothing moves | 1.31, 1.29, 1.31 | 1.22, 1.19, 1.18 | 118, 3, 2901 |
| hot, leadership moves | 1.30, 1.30, 1.29 | 1.16, 1.16, 1.19 | 129, 54, 163 |
| hot, replicas move too | 1.04, 1.05, 1.11 | 1.04, 1.04, 1.06 | 66, 57, 451 |

All runs kept the promises, and the moves were over within the warm-up.

**Choice: both.** Leadership is free but does little, since every replica applies every push. Moving the neighbours is
what evens out the work.

**Not shown:** that other shards keep their p99. The last column varies a thousandfold between like runs, so it mostly
measures the shared machine; but no run with moves came near the best without. It needs repeating on a quiet machine,
and near capacity. Moves also mix replica sets, which gives nodes more partners; that cost was not measured.

**Guessed wrong.** At first the planner moved light shards before heavy ones, because a hot shard is the dearest to copy.
Two hot shards on one node then stayed together: once their neighbours had left, the gap was too small for either. Now the
heaviest that fits goes first. A lone hot shard does not fit into the gap that it makes itself, so it stays.
