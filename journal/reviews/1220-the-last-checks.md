# 1220: The last checks, and what all the fixes cost

They are of the program of ba19db3. [620](0620-the-second-checks.md) has the earlier ones.

## Mended and open

137 distinct bugs were proved on 0.2.0. Each is counted under the first class that its report names. Of seven, a part is left that no fix can mend.
Attacks and checks found many more, also in the fixes themselves. Those have their files in this journal, and only the open ones are counted here.

| class | proved on 0.2.0 | wholly mended | [open now](../../docs/limits.md), old and new | of those, beyond any fix |
|---|---|---|---|---|
| lost data | 26 | 25 | 5 | 3 |
| wrong answer | 28 | 25 | 7 | 5 |
| crash | 6 | 6 | 1 | 0 |
| hang or outage | 43 | 42 | 12 | 1 |
| security | 11 | 10 | 1 | 1 |
| another promise | 23 | 22 | 0 | 0 |

## The promises

Each run was made once, by somebody who had not read the source, at a load of 60 to 270 on 32 cores.

| commit | seed | held | pushes | reads |
|---|---|---|---|---|
| 3e2e1b9 | 490097 | 145 of 149 | 233,629 | 647,352 |
| ba19db3 | 211568 | 145 of 149 | 242,006 | 647,129 |

The same four broke both times. In the last run, `former-members-cut` and `former-two-left` **lost 66 and 68 acknowledged pushes,** and gave rows that were 36 s old ([428](../bugs/0428-former-members-out-of-reach.md)).
`dead-and-reboot` refused ([481](../bugs/0481-a-reboot-before-the-dead-node-is-given-up.md)). `memory-pressure` kept pushes waiting for over 40 s ([1042](../bugs/1042-open-a-push-waits-behind-its-workers-backlog.md)), and the first time did not heal
([1120](../bugs/1120-open-logs-that-are-full-by-turns.md)). `known.py` does not excuse those waits, so `make promises` can fail on a busy machine. One run that held showed [1221](../bugs/1221-open-a-forced-recover-of-a-serving-shard.md).

## Other checks

- **New seeds:** 40,000 from 61,000,000 in each of the six modes, where the aim was 50,000. Eight runs failed, none by a wrong answer or a lost push: [1222](../bugs/1222-open-replicas-lag-by-turns.md) twice, [1223](../bugs/1223-open-a-sound-node-is-given-up-across-a-cut.md), and the five of [1224](../bugs/1224-open-five-seeds-that-were-not-studied.md), which count as one outage above.
- **Fuzzers:** each of the five ran for three minutes on 3e2e1b9 and two on the last program, on two cores and without a sanitizer. None failed. That is only some thousands of inputs for `requests` and `frames`.
- **Planted bugs:** [all are caught](1090-all-planted-bugs-are-run.md), after six repairs. 26 were not run again on the last program.
- **`make test` on a busy machine** passed on c72508e, d4e80e6 and eb19bbe. One run of some files on recovery, in between, showed a failure and was cut off before it named the test. That is not explained, and three further runs did not show it.
- **The upgrade from 0.2.0, and `make demo` in a fresh clone:** see [850](0850-an-upgrade-from-a-real-0.2.0.md). `make test` was not run in that clone.
- **No GPU** could be had, so the changes to the PyTorch layer have not run on one.

## Speed

564d07e, which is 0.2.0, and ba19db3 ran in turn on an idle machine with 32 cores. No run is left out, no step failed, and each run kept the promises.
The bursts are `embedps bench --rows 4000000 --seconds 12 --workers 12 --no-pause`. The kill is `--rows 2000000 --workers 12 --fault kill`, at a set pace of 1.01 million rows a second.

| | 564d07e | ba19db3 |
|---|---|---|
| burst on disk, million rows a second | 0.95, 1.72, 1.40 | 1.12, 1.05, 1.40 |
| burst in memory, million rows a second | 3.79, 3.60, 3.46 | 3.44, 3.11, 3.31 |
| burst in memory, servers' CPU, ns a row | 1,020, 1,079, 1,117 | 1,118, 1,246, 1,167 |
| kill: longest wait around the fault, ms | 19, 20, 16 | 22, 22, 17 |
| kill: longest acknowledgement after it, ms | 485, 477, 465 | 477, 468, 470 |
| kill: p99 acknowledgement away from it, ms | 21, 105, 290 | 24, 23, 23 |
| kill: all replicas back after, s | 3.8, 5.0, 5.2 | 5.3, 4.3, 4.1 |

**In memory the fixes cost 4 to 14%,** pair by pair, and each run is slower than all three of 0.2.0. Which fix costs that was not looked for. On disk the spread hides any difference.
