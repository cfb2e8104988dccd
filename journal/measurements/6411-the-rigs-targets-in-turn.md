# 6411: The rig's targets and the standard job, in turn with 0.5.0

These are three runs each of `benchmarks/crowd/targets.sh`, in turn, on a virtual AMD EPYC of 32 cores that ran nothing else. The builds are e24f8251 and a879c43a, which lacks only the fixes 6405 and 6406. Each ran its own rig.
The host withheld much CPU time in the second run of 0.5.0, and some in its third and in the second new one. So the first pair is the fairest.

**The new build passed all 33 scenarios, and 0.5.0 passed 26.** No step failed in either. Goodput is in percent of the capacity.

| Scenario and load | Figure | 0.5.0 | new |
|---|---|---|---|
| steady, 1.1 | goodput, early | 90, 85, 86 | 99, 97, 100 |
| | and late | 99, 91, 97 | 100, 104, 106 |
| steady, 2 | goodput, late | 98, 88, 92 | 97, 94, 99 |
| steady, 10 | goodput, late | 93, 93, 91 | 96, 94, 93 |
| | slowest early push, s | 38, 40, 44 | **75**, 40, 43 |
| steady, 1.1, with 12 shards | goodput, late | 93, 83, 90 | 96, 97, 99 |
| dip, 0.8 | until the backlog has gone, s | 43, 61, 48 | 32, 36, 30 |
| slow, 0.7 | slowest push during it, s | 1.4, 27, 40 | 5.3, 2.3, 3.8 |
| cut, 0.75 | slowest push during it, s | 1.6, 1.3, 1.3 | 1.6, 1.8, 1.6 |
| | and after it | 6.2, 2.4, 2.2 | 2.3, 2.2, 2.4 |
| pause, 0.75 | slowest push during it, s | 0.6, 0.7, 0.7 | **1.8, 1.6, 1.9** |
| | and after it | 2.9, 3.2, 2.9 | 2.5, 2.9, 2.5 |
| kill, 0.6 | slowest push during it, s | 0.5, 0.6, 0.6 | **1.3, 1.3, 1.3** |
| burst, 0.8 | goodput in the start | 16, 14, 17 | 39, 39, 41 |
| | and after it | 69, 60, 71 | 81, 76, 85 |
| | until as many steps as workers are saved, s | 75, 78, 75 | 63, 64, 63 |
| lockstep, 0.8 | goodput, late | 90, 88, 90 | 90, 88, 90 |

**A failover in a crowd is slower by 0.7 to 1.2 s,** in every run, and we have not looked for the cause. A build with the longer turns and the changes for paused nodes still [took 0.6 s](../decisions/6210-witnesses.md), so it probably came with a later change.

Each run began with `embedps bench --seconds 10`, in two forms. But for the last line, they differ by no more than the runs do.

| | 0.5.0 | new |
|---|---|---|
| `--workers 4`, on disk: the servers' ns a row | 2,046, 2,092, 2,615 | 2,234, 2,950, 2,197 |
| p99 step wait, ms | 6.3, 6.8, 10.0 | 8.1, 9.2, 6.9 |
| `--durability memory --no-pause`: million rows a second | 3.52, 3.24, 3.71 | 3.10, 3.18, 3.82 |
| the servers' ns a row | 1,103, 1,198, 1,045 | 1,235, 1,222, 1,018 |
| p99 acknowledgement, ms | 176, 105, 167 | **218, 273, 265** |

At the top rate, the slowest acknowledgements were slower in all three runs.
