# 4710: The overload targets, three times, on the final code

The figures of [4700](../decisions/4700-finish-steps-before-beginning-new-ones.md) were single runs of b962f22c, and later commits changed the client and relief. The targets ask for three runs of three.
These are of a release build of 2d56e02b, on an otherwise idle virtual AMD EPYC of 32 cores and 128 GB. No run is left out.

**No run broke a promise, and no step failed. But the goodput of 4700 did not come again, and the targets for goodput, for a dip and for a paused leader are missed.**

| Target | Verdict |
|---|---|
| Offered 110%, 90% of the capacity is saved | **Missed**, 2 of 3: 89, 91 and 88%. |
| the same, with twelve shards | **Missed**, 3 of 3: 79 to 81%. |
| Offered 200% | **Missed**, 3 of 3: 82 to 83%. |
| Offered 1,000% | **Missed**, 1 of 3: 91, 93 and 83%. |
| Those have no election, and bounded memory | Met, 12 of 12, with at most 311 MB at a server. |
| After 20 s at half speed, the backlog is gone within 75 s | **Missed**, 3 of 3. It took 79 s once, and twice 1 to 2 s of backlog were left after 85 s. The rig passes all three, since it allows 2 s at the end. |
| A member is cut off or paused: no step fails, and the backlog is gone in two minutes | Met, 6 of 6, within 1 s. |
| All workers start at once, or step in lockstep: no step fails | Met, 6 of 6. **But the rig fails all three bursts,** for 5, 9 and 7 s of backlog after 90 s, and two also for their goodput. |
| Pushes wait at most 1 s when a leader dies | Met, 3 of 3: 0.5 to 0.7 s. After the node's return the slowest took 1.1 to 1.2 s, with no election. |
| and when it pauses | **Missed:** 2.3 s once, and twice 1.0 s, which is too coarse to tell. After the node's return the slowest took 3.4 to 4.0 s. |
| With one of four sets at half speed, 80% of the sum is saved | **Missed**, 2 of 3: 78, 82 and 73%. |
| A few dozen workers are no worse than on 0.4.0 | Not measured again. |

## The runs

These are the scenarios of `benchmarks/crowd/targets.sh` with its arguments and `--max-gb 14`, on two cores each. Nine ran at once, and `kill` followed `burst`.
The scenario with one slow member was left out for lack of time. The real cores were 39 to 63% busy.
The cells and phases are as in [4660](4660-the-overload-targets-measured.md). A dash means that no tenth of a second had all its steps saved by the end. Such times are left out of every slowest push, so those of the overloaded runs are lower bounds.

| Scenario | Goodput, %, first phase | second phase | Slowest push, s, first phase | second phase | Elections in the phases | Backlog gone after, s | A server's most MB | The rig passes |
|---|---|---|---|---|---|---|---|---|
| 110% | 79, 73, 76 | 89, 91, 88 | 15.1, 19.0, 17.0 | 40.0, 28.5, 29.9 | 0, 0, 0 | | 311, 291, 294 | the second |
| 200% | 75, 75, 73 | 82, 82, 83 | 42.6, 45.0, 42.9 | 44.5, 45.9, 45.3 | 0, 0, 0 | | 280, 303, 301 | none |
| 1,000% | 41, 52, 69 | 91, 93, 83 | 43.4, -, 49.5 | -, -, 42.8 | 0, 0, 0 | | 304, 304, 296 | the first two |
| 110%, twelve shards | 75, 68, 71 | 80, 81, 79 | 18.6, 23.5, 20.9 | 61.5, 35.3, 38.4 | 0, 0, 0 | | 310, 289, 286 | none |
| dip, 80% | 26, 22, 24 | 93, 92, 91 | 13.8, 14.7, 14.2 | 13.0, 14.4, 13.4 | 0, 0, 0 | 79, not in 85, not in 85 | 309, 286, 287 | all |
| cut, 75% | 72, 74, 74 | 76, 75, 75 | 2.4, 1.8, 1.8 | 2.7, 6.2, 2.8 | 2, 2, 2 | 1, 0, 0 | 527, 499, 498 | all |
| pause, 75% | 73, 74, 74 | 76, 75, 75 | 2.3, 1.0, 1.0 | 3.9, 4.0, 3.4 | 2, 2, 2 | 0, 0, 0 | 496, 499, 485 | all |
| kill, 60% | 60, 60, 60 | 60, 60, 60 | 0.7, 0.5, 0.6 | 1.1, 1.2, 1.2 | 1, 1, 1 | 0, 0, 0 | 464, 485, 497 | all |
| burst, 80% | 4, 14, 15 | 78, 62, 65 | 25.9, 27.6, 27.3 | 40.8, 43.1, 42.7 | 0, 0, 0 | | 288, 287, 292 | none |
| lockstep, 80% | 17, 22, 24 | 86, 86, 84 | 43.5, 45.0, 44.3 | 42.7, 24.9, 36.7 | 0, 0, 0 | | 304, 296, 308 | all |

All replicas served again 10, 5 and 5 s after a cut, and 10, 10 and 5 s after a pause.

A burst had saved 3,000 steps after 76, 80 and 78 s, where the capacity would need 46 s. The goodput of each 10 s was 0, 8, 30, 87, 104, 96, 90, 89, 102%;
then 0, 20, 38, 54, 100, 93, 85, 78, 95%; and 0, 17, 44, 62, 100, 92, 86, 84, 96%.

The two passes at 1,000% owe something to their window. Steps that began before second 40 were finished after it, at up to 138% of the capacity. The last 30 s of the three runs saved 77, 85 and 81%.

`sets.py slow --shards 48` ran beside them on eight cores. It copied 21, 21 and 24 replicas, 45 to 50 s after the set slowed down. It had 8, 8 and 9 elections, none of them in the last third, and its slowest push took 1.4, 1.8 and 0.9 s.

## Beside the earlier figures

| | 4660, three runs | 4700, one run | now, three runs |
|---|--:|--:|--:|
| saved at 110% | 88 to 89% | 94% | 88 to 91% |
| with twelve shards | 74 to 78% | 91% | 79 to 81% |
| at 200% | 73 to 74% | 92% | 82 to 83% |
| at 1,000% | 74 to 76% | 90% | 83 to 93% |
| a dip's backlog is gone after | over 85 s | 50 s | 79 s or more |
| the slowest push after a kill | 1.5 to 2.1 s | 0.5 s | 0.5 to 0.7 s |
| and during a pause | 2.6 to 3.2 s | 1.3 s | 1.0 to 2.3 s |
| a start, in seconds 23 to 46 | 31 to 48% | 43 and 53% | 62 to 78% |

**We do not know why the goodput is below that of 4700.** At 200% and with twelve shards it is ten points lower, and the three runs agree within two, so chance between runs is unlikely.
The host may differ: b962f22c was not run beside these, and the capacity of 60,000 rows a second was not measured again. The host withheld 102, 508 and 167 CPU seconds in the three runs, and the second run was no worse for it.
Two later commits, ceb134b8 and 115d819f, hold fewer pulls, which would fit the loss at 200%. That is a guess. The next step is to run b962f22c, those two and 2d56e02b side by side at 200%.
