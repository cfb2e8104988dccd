# 0040: A client that nobody answers asks less

> **Superseded** by [0067](0067-retry-budget.md). The retry budget replaced the swamped state.

**Problem.** 3,000 workers that overloaded their own machines did not recover when the load ended, on 34 machines and again on 64
([034](../measurements/0034-thirty-four-machines.md)). Fewer copies of pushes ([035](0035-slow-links.md)) had not been enough.

**Cause.** Starving the clients of CPU did not reproduce it; making packets scarce did. With 250 workers and 39 nodes behind a link of 5,000 packets a
second, every node looked silent to every client. Each probed each node five times a second, each probe opened a connection, and none was
made before its timeout. That was 4,500 new connections a second, for as long as the run lasted. Every pace had been chosen for *one* silent node.

**Choice.** A client that has had no prompt answer from anybody for a second is *swamped* (`client/src/core/swamp.rs`). It repeats no probe, and asks only
a few nodes each second until an answer is prompt. Clients that share a link then come back a few at a time, since the first make the others' answers late.

**Measured** in network namespaces on one machine that had other work: `tc tbf rate 200mbit mpu 5000 limit 2m` each way, a step of 4,096 IDs
every 4 s for 20 s, which is several times what the link carries. A run waits two minutes for its last pushes.

| | pushes saved, of about 4,100 | connections opened | the run took, s |
|---|--:|--:|--:|
| before (32f7c4f) | 30, 20 | 617,000, 623,000 | gave up |
| prompt is within 500 ms | all, 96%, 95% | 38,000 to 41,000 | 145, and gave up twice |
| the same, and late pushes ask less often who leads | all, all | 38,000, 40,000 | 141, 141 |
| prompt is within 200 ms (61ac966) | all, all, all | 30,000, 23,000, 22,000 | 89, 80, 77 |
| within 100 ms | all | 19,000 | 75 |
| **within 200 ms, and about five times the questions** | all, all | 33,000, 34,000 | 87, 88 |

At 500 ms the clients kept the link's queue full, so it dropped packets and then connections. 100 ms would make every distant client swamped.
Most steps fail either way while the overload lasts.

**A second reader** showed that a client whose every answer is late never got past a paused replica, and missed a shard's return; and that a lost
probe made the next answer look late. So it still tries each replica once, and asks the replicas of a shard that it waits for.

**The outside check** then cut a worker off, and gave it back two nodes of three. It took 4 s to notice, since its one question every
second or two could go to the third. It now asks enough replicas to meet any majority, at least once a second.

**The price.** A client that was cut off from *all* nodes for some seconds notices their return up to a second later. One that is over 200 ms from
every node takes seconds to go round a fault.

**Guessed wrong.** That the remaining traffic was questions about leaders. It was connections that loss had ended.
