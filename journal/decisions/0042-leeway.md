# 0042: A leader says how long its queue is

> **Superseded** by [0060](0060-grants.md) for fairness, and by [4340](4340-a-late-request-costs-the-same.md) for how long a client leaves a waiting push alone.

**Problem.** 3,000 workers that overloaded 64 machines still did not recover when the load ended, even after [040](0040-swamped-clients.md).
Most servers had caught up within half a minute. Three or four of the slowest never did.

**Cause.** A client that counted its messages sent twenty questions for each push: probes of the leader, questions to other replicas, and requests
for the map. Every pace had been chosen to find a *failed* leader quickly, and from outside a push that queues looks like one that is lost.

| option | |
|---|---|
| The client infers overload when many leaders are late at once (aef052b, 036883e) | A paused zone or a cut looks the same. A reviewer's stories (`many_faults.rs`) found six ways in which a fault now cost up to 17 s. And it still gave up on 64 machines. |
| The leader says *that* it has a backlog, and the client's pace follows the number of such shards (e5162c9) | One run of two recovered, after 150 s. With few slow shards left, the leeway was small again, and a late probe ended it. |
| **The leader says *how long* its first push has queued** | Kept (`client/src/core/leeway.rs`). |

The client then asks once in that time, at most 8 s, and allows as long for the answer. It sends no copy for twice that. Only a leader's own word
earns this, so a fault in a calm cluster is found as soon as ever.

**Measured** on one set of 64 one-core VMs, each run on a new cluster: 40 s of steps, and then up to two minutes for the last pushes
(the runs: `git show 9a108be:benchmarks/results/machines/README.md`). All kept the promises.

| | the run took, s | pushes left in doubt | errors | parts sent again, thousands |
|---|---|---|---|---|
| before (44e8a15) | gave up, three times | 1,107 / 3,963 / 7,858 | 4,329 / 6,982 / 7,160 | 614 / 556 / 622 |
| after (5d9c1d1, 60d43fc, debcb6c, ae17c26) | 52 / 53 / 53 / 53 | none | 41 / 8 / 42 / 10 | 57 / 50 / 48 / 93 |

It is still an overload: the median step waits 0.7 to 2.5 s. The losers were measured on other VMs, where 44e8a15 also gave up.

**The price.** A leader that *hangs* during an overload is noticed up to 8 s later by a client that only pushes, and one that dies up to 1 s later.

**A reviewer** found that a queue's length was believed for ever, so that a failover an hour later took 8 s. It now lapses.

**Fairness.** The outside check had 96 clients push again as soon as they were answered. Those in the leader's queue kept it full, while the declined paused
ever longer: one waited 16 s at a leader that saved 600 pushes a second. The last quarter of the queue is now kept back
(`replica/turns.rs`), on one machine:

| kept for | the longest wait at such a leader, s |
|---|---|
| nobody | 11.4 |
| sessions with no turn in the last 0.4 s (debcb6c) | 1.5, 1.7 and 1.9 alone; 2.3 and 6.2 beside other work, which failed the next check. Whoever had paused looked new. |
| **sessions that have been declined for 0.4 s** | 0.82, 0.84 and 0.85 alone |

Where most clients wait longer than that, this does nothing, and they are still served unevenly.

**Guessed wrong.** That the workers' machines were the trouble, because they were busy. They were busy asking.
