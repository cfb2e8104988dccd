# 1220: The last checks, and what all the fixes cost

They are of the program of ba19db3. [620](620-the-second-checks.md) has the earlier ones.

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
