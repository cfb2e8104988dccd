# 6250: Longer turns in a crowd, and rarer scans of sockets

## The problem

At 42 thousand rows a second, a server among 513 was 80% busy, one among 12 about 50%, and the floor's 36% ([4921](../measurements/4921-where-the-time-goes-at-full-size.md)).

Twelve one-core virtual servers on disk showed that the cost is ours, and does not come from facing many machines. Each figure is from one run at that rate, on e24f8251.

| | workers' machines | the median server is busy, % | the busiest, % | its process, % of the core | packets a second |
|---|--:|---|---|---|---|
| the floor | 12 | 40 | 66 | 6.9 | 1,735 |
| | 100 | 37, 42 | 56, 75 | 6.8, 6.8 | 1,735, 1,956 |
| with our protocol's rounds | 100 | 36, 42 | 78, 92 | 7.0, 6.9 | 2,094, 2,139 |
| and a relay that keeps its bytes | 100 | 39, 44 | 67, 94 | 7.2, 7.2 | 1,982, 2,006 |
| the floor, with pushes sent to all three | 100 | 30, 35 | 50, 81 | 6.4, 6.0 | 1,502, 1,501 |
| the floor, with half the bytes | 100 | 23, 30 | 35, 48 | 5.7, 5.7 | 1,022, 1,043 |
| embedps, 24 workers | 12 | 50 | 88 | 17 | 2,020 |
| 100 workers | 100 | 62, 58 | 68, 95 | 19 | 2,113, 2,148 |
| 3,000 workers | 100 | 64 | 93 | 20 | 2,734 |

For a step, our server had 49 packets, 1.4 syncs and 140 context switches, where the floor had 47, 1.3 and 125. So the gap is inside the process, and its profile is flat.
The busiest machine pays 1.5 to 2.3 times the median even for the floor. Sending pushes to all three replicas would save a seventh, and cost each worker half as much again.

## Options

Six such servers changed switches together every 3 s, in shuffled order. These are medians of five to eight slices against unchanged ones, with their ranges. Unchanged slices varied by 10% for the process, and 20% for the machine.

| Switch | Process | Machine | Verdict |
|---|---|---|---|
| turns of 30 ms in place of 15 | 0.87 (0.84–0.93) | 0.93 (0.87–1.06) | **chosen** |
| the same at 63 thousand rows | 0.92 (0.87–0.98) | 0.97 (0.90–1.05) | |
| turns of 50 ms | 0.85 (0.83–0.89) | 0.90 (0.82–0.99) | too near the lease |
| 30 ms without credit | 0.89 (0.87–0.91) | 0.93 (0.91–1.01) | no gain |
| no scans of sockets, and fewer other readings | 0.96 (0.92–1.03) | 0.97 (0.96–1.01) | **rarer scans chosen** |
| grants that never expire | 0.96 (0.94–1.00) | 0.98 (0.90–1.05) | their expiry guards against overload |
| code on huge pages | 0.95 (0.93–0.99) | 0.97 (0.96–1.01) | needs unsafe remapping, and 38 MB |
| all four | 0.79 (0.76–0.83) | 0.88 (0.75–0.91) | |
| half the ticks | 0.94 (0.92–0.98) | 0.98 (0.97–1.00) | only a bound |
| no syncs | 0.98 (0.96–1.02) | 0.95 (0.92–1.01) | unsafe |
| no checks of pushes | 0.99 (0.96–1.05) | 0.95 (0.92–1.03) | unsafe |
| no packing of entries | 1.03 (0.99–1.06) | 1.06 (0.95–1.07) | worse |

These gained nothing: batch scheduling, naps of 2 or 5 ms, waking only for whole messages, small notes beside entries, delayed TCP acknowledgements, and no line of pulls.
**Guessed wrong:** a third fewer wake-ups saved nothing.

## What was built

A node with a crowd spaces its turns by 30 ms. Its frames still wait only 15 ms for a slow disk. The bounds that allow for turns read the same figure, `Env::turn`.

Unsent bytes grow only by what the node writes. So it scans its sockets once twice the bytes written since the last scan could bring it near its limit, while the last scan found an excess, and otherwise every 10 s.
Near the limit it scans twice a second, as before. A request for metrics gets a scan of its own.

These are three runs in turn on the rig, at a load of 70%. The new build was the checked one and the old a release build, so the rig's busy time, 75 to 76% against 76 to 77%, understates the gain. Both changes are in it.

| For each server | Before | After |
|---|---|---|
| syncs a second, 3,000 workers | 68, 68, 68 | 36, 36, 36 |
| packets a second | 2,211, 2,211, 2,213 | 2,100, 2,097, 2,098 |
| the median of each 100 ms's slowest acknowledgement, ms | 51, 52, 53 | 67, 67, 66 |
| 30 workers, one run: syncs a second | 70 | 70 |
| and the median acknowledgement, ms | 33 | 36 |

Three stories of `balance.rs` lost the overload that they need, so they and a fourth now slow their slow nodes by half as much again. With a quarter more, two still failed, and one also did when the quick nodes were slowed alike.
Another story counted a leader's yields for 5 s after a partner's disk hung, which with one seed reached beyond the election that makes the line move again. It now stops at that election.

## Probes, notices and the size of the cluster

These are single runs on the rig with 3,000 workers, counted for each server and second.

| Load | Pulls | Offers | Probes | Notices |
|---|--:|--:|--:|--:|
| 70% | | | 0 | 0 |
| 110%, the first 40 s | 71 | 72 | 67 | 0 |
| 110%, after 50 s | 71 | 71 | 0 | 1 to 2 |
| 200%, the first 20 s | 105 | 123 | 120 | 37 |
| 200%, after 40 s | 40 to 58 | 40 to 52 | 0 | 0 to 16 |

The probes add up to one for each worker and shard, and then end. By the code, they are the standing question that a late push leaves with a follower, which tells the worker of an election. So we removed none.

An idle server took 1.5% of a core among 12 local nodes, and 1.3% among 150. It sent 67 and 54 packets a second. So an idle server's cost does not grow with the cluster. We did not measure 513 nodes, or a large cluster under load.

## A regression that these runs found

At a load of 200%, e24f8251 saved 93% of the capacity, with 50 packets for a saved part. 5671c53e, which is before these changes, saved 66% with 72 packets, and a longer run with these changes 75% with 61.
Goodput falls about 45 s into the run. Each figure is one run of `rig.py PROGRAM steady --load 2`, of 100 or 120 s.

It is in the workers: those of 5671c53e saved 72% on servers of e24f8251. The servers still saved as many parts, 64 a second against 63, but got 39 pulls and 42 offers where they had got 59 and 60.
So workers begin fewer steps, and the saved parts complete fewer. The longer run ended at 97 and 106%, so some of that work is made up later. We suspect how long a pull is held behind its worker's pushes since 2a498096, but did not test that. The cause was another: see [6404](../bugs/6404-a-crowds-questions-took-a-quarter.md).
