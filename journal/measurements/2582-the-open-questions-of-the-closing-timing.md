# 2582: The open questions of the closing timing

[2581](2581-the-closing-timing.md) left three things unexplained. All runs here are on Zen 3.

**Had the capacity in memory fallen?** Not at this load. 656121a and 80f0873a ran in turn on a quiet host, with `embedps bench --workers 23 --seconds 60 --durability memory`. That is 2.46 million rows a second.

| | p99 step wait, ms | p99 acknowledgement, ms | servers' ns a row |
|---|---|---|---|
| 656121a | 8.1, 13.9, 13.1 | 13.3, 49.4, 44.6 | 1,066, 1,137, 1,151 |
| 80f0873a | 6.6, 6.9, 6.8 | 12.6, 12.8, 12.7 | 1,039, 1,078, 1,070 |

**Why does `real-step` with one table run late?** We guessed that the worker's thread could not keep a period of 200 ms. That was wrong: at 400 ms the median waits were 5.0, 2.5 and 1.5 s, against 34 to 46 ms with 200 tables.
The first of those runs, on a contended host, also had an endless wait, so a step failed or was skipped.

Two runs of the tests' build on a shared machine showed one stall of about 4 s at the start, after which the worker catches up. Without a warm-up, the longest pull took 3.6 s and the longest acknowledgement 4.1 s.
Later pulls took 10 ms. **The cause of that stall is open.** It also makes the comparison of 200 tables with one uncertain, since the runs with one table were timed while they caught up.

**The wait of 805 ms after a partition** stays open. Our repeat gave no result with either version, and we had not kept its error.

**The rebuild of 39 million rows** was to be timed again after [2700](../decisions/2700-pieces-had-no-bound-for-the-node.md), but all three runs passed the time that we had allowed them, and left no result.
One run of the tests' build on a shared machine, at 3.0 million rows a second, took 37.5 s. No step waited 30 ms.
