# 039: A leader that is slow, but not silent

**Problem.** A dead or paused leader is replaced in half a second. One that is only slow keeps its shards, and the workers then go at its
pace. A node gave way only when its *other* replicas fell behind ([011](011-pulls-before-pushes.md)). But once the workers have slowed down for it,
those keep up.

Three cases turned up, measured on one machine that had other work.

| the leader's node | before | change | after |
|---|---|---|---|
| runs 1 ms in every 10, for 10 s, on disk | It gave way, kept up as a follower, and was handed the lead again every 5 s: 6 to 8 elections, and the longest acknowledgement took 0.5 to 1.2 s. | It gets the lead back after 30 s (`replica/handover.rs`). | 2 elections, and 0.45 to 0.47 s, in three runs. [The benchmarks](../docs/benchmarks.md#under-a-fault) have more, some worse. |
| is frozen for 300 ms of every 330 | It was never silent for long enough, and caught up whenever it ran. A step's push blocked for 0.7 to 2.6 s in eight tries of nine. | Two ticks that come 100 ms late, within a second, make it give way (`node/freezes.rs`). | At most 0.14 s in nine. The outside check still saw 2.3 s, on an overloaded machine. |
| has a link of 3 Mbit/s | A step's push blocks for up to 9.6 s, for as long as that lasts. Pulls go round it. | **None.** | |

**Why not the third.** The node knows that it is congested ([038](038-congestion.md)), but not whether the others would do better. With all links
full, leadership would go round and round. It needs the others' delay on the wire, or a memory of its own usual pace.

**The price.** After a passing strain, leaders stay unevenly spread for 30 s.

**Guessed wrong.** The outside check blamed the third case on 038's slowing down. The program from before it keeps the lead just the same.

**A second reader** then showed, with stories, that both changes could hold up a `drain`: for 30 s, or for as long as every node kept freezing. A leader
that is leaving now heeds neither. One that is stopping among freezing peers still costs an election.
