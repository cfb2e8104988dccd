# 6251: `init` accepted more shards than a node can serve (H112)

**Found by** the tester of limits.

**How it showed.** With 4,096 shards on three nodes of 4 GiB, pushes were acknowledged, but no pull was served in nine minutes.

**Cause.** The driver visits every replica in each tick of 25 ms, which takes about 11 µs with the statuses. With thousands, a round of freshness proofs outlasts the lease. `init` and `split` looked only at memory and disks.

**Tried.** We looked for a way to make idle replicas cheap. 1,024 took 45% of a core with three replicas of each shard, and 31% with one, so the statuses are only a third.
The profile is flat: the largest function has 5.5%, and the first twenty have 44%. Only replicas that sleep would help, and every rule that counts ticks would have to allow for that. We did not try it.

**Fix.** `init` and `split` give no node more than 1,024 replicas beside the catalog's. The rule sits with those for memory and disks, so a split's forecast says how many shards fit.

**Test.** `tests/splits/test_shard_count.py`.

**Cost.** A cluster that has more replicas on every node keeps them, but cannot split further until it has more nodes. Drains and repairs are not bound by the rule, so that a node can always be replaced.
