# 0038: A congested node waits for stragglers

**Problem.** On links of 100 Mbit/s under more load than they carry, a minority of replicas stayed behind, or copied again and again,
until the load fell. Every shard served, but with no replica to spare. In [036](0036-lagging-replicas.md) I wrote that down as a limit,
after the outside check had failed on it. That was no fix.

**Cause.** A leader goes at its majority's pace, and TCP does not share a link fairly. On one node, two connections that both had data
waiting had windows of 401 and 211 packets. A starved follower got a sixth to a half of the pace.

| option | |
|---|---|
| Always wait for every replica | Not built. One slow node would slow every worker. |
| Feed a straggler from another follower | Not built. The leader would then run faster still, and lose the straggler again once it was back. |
| Each leader halves its pace for a follower that keeps 60% of it (e6ea197) | Stuck in four runs of four. A starved follower's pace says nothing about what it could do, and the node's other shards took the room that one gave up. |
| **A congested node slows all its shards, while a straggler gains** | Kept (`congestion.rs`, `replica/stragglers.rs`). |

What tells a full link from a slow follower is the *majority's* delay. If most pushes are late for 4 s, the node begins a spell of up to 30 s.
In it, whenever a replica that it feeds is behind, it admits a third of its pace, or a fifth with five replicas.

**Each of these was wrong at first.**

| found by | | now |
|---|---|---|
| a second reader | A brownout of 6 s set the pace, and pushes then ran at 1 a second in place of 230, for 30 s. | A replica that was too slow before the congestion is not waited for. |
| a third reader | The other half of that fix ended a spell when single entries travelled at eight times its pace, which on a busy node none does (3171ac2). | Pushes are let in by the lump, every 0.4 s. If a lump is not late, the congestion is over. |
| the second | A follower that paused every 4 s passed for level, and was waited for without end. | Silence changes nothing. |
| the outside check's scenarios | A third was too much with five replicas: the pace had been measured with one follower. | One share for each replica. |
| the same | A copy fell behind at a follower, and the leader, who alone could slow that shard, knew nothing. A story of mine had shown this, and I had blamed its staging. | The copier turns to the leader. That story is back, as first staged. |
| the third reader, and 34 seeds of 60,000 | It turned there after one slow parcel, even if the leader was dead, and never left. Such copies did not end. | After two, to a leader that answers, and away again after sixteen. |
| those scenarios again | "Gaining" meant beating its own best lag, which no replica can do that has just been level. | Less lag than 2 s before. |

**A small log.** The check's `verify` had once given up on two shards, with 4 MiB of log on an overloaded machine. The logs showed why:
a follower that fell 0.4 s behind was sent into a copy, 19 times in 20 s, though what it lacked would have fitted in memory.
Entries now stay there for a replica that answers, after the disk has dropped them. With that scenario on two cores, there were then 95 and 98
copies, against 165 and 173. The failure of `verify` itself came back in none of the four runs.

**A copy on a link of its own that is too slow.** The next outside check found one that stood at 19% for 90 s after the load had stopped. It was
working through far more entries than the shard had rows, in parcels of 16 MiB that outlasted its patience and were sent again. A slow copier now gets
1 MiB at a time, and starts over when that is cheaper (`replica/source.rs`). It then took 7 to 29 s.

**Measured** in network namespaces on one machine that had other work. The two scenarios rebuild a node, or regrow five after `recover`,
while nodes are killed and cut off.

| | runs in which every shard had all its replicas fresh within 90 s |
|---|---|
| before, on several commits | 1 of 10 |
| ea82eea | 10 of 10: 97 times, in 1 to 33 s, with a median of 6 |

**The price.**

- While congested, a node gives up as much as two thirds of its pushes, or four fifths, and they wait up to 0.4 s for their lump.
- A slow follower that meets lasting congestion costs that for 4 s in every 34.
- Distance looks like congestion, from a round trip of 25 ms. At 600 ms every follower looked behind too, and a worker got no acknowledgement for 20 s.
  So beyond 200 ms, only trailing the best follower counts.
- On 64 overloaded machines, servers with this skipped 39% more steps, but as many more before any spell (the runs: `git show 9a108be:benchmarks/results/machines/README.md`).
- Between spells the stragglers fall behind again, so `status` goes back and forth. The cure is still more bandwidth.

**Guessed wrong.** That a saturated leader has a queue of pushes to show for it; the workers were waiting for their acknowledgements instead.
