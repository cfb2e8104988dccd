# 0041: When every answer is late

> **Partly superseded** by [0063](0063-elections-by-rank.md). The election timeout now follows the round trip, and the stride is gone.

**Problem.** The outside check at ffb8630 tried slow networks that the earlier ones had not: links so overloaded that their queues held
seconds of traffic, and round trips of 600 ms. No answer was wrong. But in six scenarios of twelve, workers were not served in time.

| cause | change |
|---|---|
| At a round trip of 600 ms each step of an election outlasted its timeout, so a shard that lost its leader got no new one. | Raft's timers count only every second to eighth tick, where a majority answers but none promptly (8d2e249). |
| Behind a long queue, TCP learns to wait ten seconds before it sends a packet again, and keeps to that when the queue is gone. | `TCP_RTO_MAX_MS` holds it to 2 s (e915256). Kernels before Linux 6.15 lack the option. |
| We replace BBR with cubic ([034](../measurements/0034-thirty-four-machines.md)), but did so once a connection was made. The kernel then goes on pacing it, at a rate learnt in the overload. | It is replaced before `connect` and `listen` (f1830ba). |
| A client that had been cut off asked too few nodes whether they were back. | See [040](0040-swamped-clients.md). |

**Why not longer timeouts for all.** They would slow every failover on a sound network. The stride comes from the probes that already prove
freshness ([003](0003-reads-without-a-leader.md)), so it is 1 unless they are late.

**The price.** With one far follower, and the leader killed, the simulator's failover took 1.77 s against 1.33.

**What failed.** Replicas that have *all* restarted have answered no probe, so their stride is 1, and they elect a leader only below a round trip
of 0.4 s. A reviewer's story showed that. It is not mended, and [the guarantees](../../docs/guarantees.md#4-no-majority-no-answer) say so.

**Guessed wrong.** That changing a connection's congestion control ends BBR's pacing.
