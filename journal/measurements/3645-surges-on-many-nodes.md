# 3645: Surges and a lost zone on 12 and 24 nodes

**Problem.** [The fix for retried pulls](../bugs/3031-declined-pulls-kept-a-cluster-down.md) had run on three nodes only.

**Setting.** Real nodes of one thread ran in three zones, each in its own network namespace, with 48 shards. Links had 25 Mbit/s among 12 nodes and 12 Mbit/s among 24, and were half full.
400 workers pulled and pushed 4,000 rows every 8 s, which is 800 pushes in 16 s, and checked every pull. All shared six cores of a machine whose load was between 25 and 200. Each line is one run.

| nodes | trigger | pushes saved in each 16 s | longest step |
|--:|---|---|--:|
| 12 | A tenfold surge of 32 s | 186, 1,128, and then 1,908, 800, 800 | 29 s, and then under 0.1 s |
| 24 | The same for 96 s | 454 to 1,009, and then 989, 1,111, 1,035, 979 | 30 s, and 0.4 s from 32 s after it |
| 12 | All steps fall together | 821, 800, 800 | 6 s |
| 24 | | 831, 781, 821 | 14 s |
| 12 | A zone is cut off for 80 s under bunched steps | 755 to 894 | 11 s |
| 24 | | 669 to 1,319 | 18 s |
| 12 | It returns, and is copied | 744 to 906 | 4 s |
| 24 | | 668 to 916 | 5 s |

In these runs no call failed, no answer was wrong, and `verify` passed. After the zone's return, `status` kept naming replicas that were catching up: until the load ended after 64 s among 12 nodes, and for two minutes among 24.

**Who is served.** Those runs came before [3643](../bugs/3643-pushes-waited-for-many-rounds.md). So two clusters of 12 then ran side by side, through a surge of 96 s. Both were back at 800 pushes within 32 s, without a failed call.

| | pushes of the worst, the median and the best served worker | longest time without a saved push |
|---|---|--:|
| before | 9, 13, 18 | 51 s |
| after, and with the change to probes below | 9, 16, 22 | 40 s |

**One run was worse.** It had 24 nodes and the later code, while tests shared its cores, so that the nodes got 1.6 cores where they had used 2.1 when calm. Ten calls failed during the surge, and 64 s after it only 574 pushes were saved in 16 s.
It was back at 800 after the zone's loss, and was ended early. Lack of CPU is the likely cause, but that is not proved.

**What the simulator showed.** `surges.rs` has a story for each trigger, on 12 nodes whose CPUs are the limit. On 2 seeds of 24, pushes still took 3 s at 15 to 30 s after the surge.
In the worse one, the busiest node got three probes for each request. The other nodes' prompt answers keep refilling the retry budget, so only the crowd's allowance of 500 probes a second bounds them. That is little for a real core, but twice what these slow ones can answer.

Pausing the probes of a node for up to a second, whenever it answers one while later ones queue, mended both seeds. But it delays the finding of a lost push, which `no_copy_joins_a_push_that_still_waits_for_a_slow_link` caught, so it was taken out.
The bug is open and has its own story. The three others scale the allowance to their CPUs. A budget for each node was not tried.

**Not shown.** Nothing ran with more than 24 nodes or 400 workers, on fast links, or on several machines. So it is still not proved why steps failed on 513 servers, or that they would pass now; these probes may have had a part in it.
During a surge, pulls come close to their timeout of 30 s, and in its first 16 s up to half of the workers or a little more have no push saved.
