# 6410: Twelve real servers, in turn with 0.5.0

## The question, written before any machine was borrowed

Do the changes to a server's cost, to the start, to a zone's return and to a rebuild gain on real machines what they gain on the rig?
The rig only sleeps for what a packet would cost. It has no stolen time, no tunnel that shares the core, and no real disk.

Twelve one-core servers are the smallest cluster that has several replica sets and three zones, and the floor's limit is measured on twelve.
Nine machines of two cores carry 1,000 workers, which is a crowd to every server. Both builds run on the same machines, in turn.

## The answer

**No gain in the rate is shown, and a zone returns only a little sooner.** All 24 runs kept the promises and failed no step. It took 45 core-hours.
The floor would fill the median server at 199 thousand rows a second, so twice the limit is 100 thousand here, and the 35 thousand of the large run are 50.

The first new build was f3063880 with the unmerged changes to the start, the line of pulls and catching up. The other two were the tree after [6404](../bugs/6404-a-crowds-questions-took-a-quarter.md), before 6405 and 6406.
Each series formed a fresh cluster, and ran `brief` with parts of 926 rows. The machines are unequal, and their cores also carry the network. **They became about a third slower after the first pair,** so compare only within a pair.

| Rates are thousands of rows a second for each server | 0.5.0 | new | 0.5.0 | new | 0.5.0 | new |
|---|--:|--:|--:|--:|--:|--:|
| Offered 100: saved, with the warm-up's backlog | 108 | **100** | 68 | 75 | 69 | **66** |
| and steps skipped | 0 | 0 | 461 | 18 | 560 | **675** |
| All start at once, at 100: saved | 95 | **86** | 57 | 60 | 61 | **56** |
| seconds until as many steps as workers are saved, with a period of 9.3 | 16 | **19** | 28 | 24 | 27 | 24 |
| and steps skipped | 0 | 0 | 208 | 25 | 159 | **281** |
| A zone is cut off for two minutes, at 75: seconds until healthy after its return | 38 | 34 | 55 | 47 | 49 | 45 |
| and the p99 acknowledgement, s | 1.5 | **2.5** | 21 | 18 | 23 | **26** |
| A server is killed, at 75: seconds until healthy after the grace period | 59* | 27 | 48 | 37 | 63* | 63* |
| saved | 73 | 73 | 56 | 74 | 69 | 75 |
| and the p99 acknowledgement, s | 11 | **14** | endless | 15 | 22 | 5.6 |

Bold figures are worse than their pair's. Starred runs healed only after their load had ended. Health was read every 5 s.
The first new run with a killed server, and the second old one with a cut, were unhealthy again at their last reading, and we did not find out why.

Before these, the first new build ran alone at 50 thousand. That rate held with the median server 46% busy, and a p99 acknowledgement of 106 ms. The zone was healthy about 13 s after its return, with no step skipped.

## Where the time goes

This is the second new series. Shares are percent of the machines' time, as in [4921](4921-where-the-time-goes-at-full-size.md). A round is one step of each worker, for which the floor needs 4.7 s.

| phase | took, and the limit, s | half / 90% / last | single ones, p50 / p99 | servers: computing / sending / disk / host / waiting | why the last were last |
|---|---|---|---|---|---|
| forming | 2.5; a few round trips | 2.5 / 2.5 / 2.5 | | 4 / 16 / 2 / 4 / **73** | There is no tail. |
| the steady job, offered 100 | 12.3 a round; 4.7 | four sets, by their median acknowledgement: 0.45 / 4.2 / 4.2 | a step's wait: 1.3 / 9.8 | 14 / **47** / 6 / 19 / 12 | The busiest server was full, and its host took up to 30% of it. |
| the start: all have saved a step | 24; 4.7 | workers' machines: 22.5 / 24 / 24 | a worker's: 13 / 24 | 13 / **46** / 5 / 24 / 11 | All wait for the slowest set, whose pushes took 4.9 s against 0.6. |

## What stands in the way

- **The network and the host.** They take two thirds of a full server, and computing a seventh. Beside a zone's outage, at equal rates, the median server's packets fell by only 2% in the first pair. So longer turns and a cheaper start cannot move the rate much.
- **The slowest set.** In the later pairs the median server had 10 to 18% to spare while the busiest was full. [No controller](../decisions/6053-the-slowest-sets.md) has beaten today's rules.
- **A return beside nearly full servers** is paced to spare the pushes. At 75 it took 34 to 47 s, and at 50 about 13.

The targets of the full size are still unmeasured. That run should also compare the start with 0.5.0, which was quicker in the first pair.
