# 0030: Idle replicas speak less often, and never sleep

> **Partly superseded** by [4602](4602-a-tree-to-the-catalog.md). In a large cluster, reports reach the catalog through a tree.

**Problem.** An idle node should use under 2% of a core, with 512 shards of 3 replicas on 128 nodes. Every replica asked
for a freshness proof 40 times a second, and every node reported to the catalog twice a second.

| CPU time, on a busy machine | median node | catalog's leader | the median node's wake-ups and packets a second |
|---|---|---|---|
| before (11b8f0a) | 1.6% | 3.8% | 264, 581 |
| resting, 64 nodes report in each half second (6eff227) | 1.1% | 2.2% | 136, 163 |
| the same, 32 nodes (c30632e) | 1.1% | 1.9% | 130, 168 |

**Options.**

1. Let an unused group fall silent, and wake it with the first pull. Not built. That pull would wait for a proof, a dead
   leader would be noticed only when it is needed, and `status` could not call an idle replica fresh.
2. Use the slack that is there. A proof lasts 196 ms and an election timeout is 400, so one round every 100 ms keeps both.

**Choice.** 2 (`replica/rest.rs`). There is no sleeping state, so nothing can fail to wake. The node now counts the ticks
and decides when heartbeats go, not the Raft library, so all that it has for one peer is one frame.

The catalog's leader also serves shards, and at 1,000 nodes it would have heard and answered 2,000 reports a second. Their
period now grows with the cluster, up to 5 s. News does not wait for it: a changed membership is reported within half a
second, and the leader tells a group of its new target at once. The price is that a large cluster cannot have a grace under 20 s.
The leader also no longer plans placement again while nothing has changed.

TCP keepalives came every 2 s on idle connections, which at a seed node is hundreds a second. They now come every 15 s.
A connection with bytes under way still fails after 5.

**Left as it is.** Each node writes the whole map when it changes. That is linear in the cluster, and rare: the loss and
repair of 200 nodes out of 1,000 took fewer than ten versions in the simulator.

**Guessed wrong.** A quarter of the packets was expected to mean about a quarter of the CPU time. It fell by a third, and
wake-ups by half: the node still wakes for each tick, which is the next thing to remove. The busiest node meets the
target with little to spare. The numbers are in `benchmarks/results/scale.md`, which 9a108be still has, as it does the scripts in `benchmarks/scale`.
