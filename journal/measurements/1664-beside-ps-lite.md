# 1664: Beside ps-lite, with a table as tuned as ours

**Problem.** The targets are twice ps-lite's rate with one copy, and more than its rate with three copies and int8. The program behind the earlier figures was never kept.

`benchmarks/peers/ps_lite.cc` is a new one, for ps-lite 15b8adf. Its table lies in huge pages and is prefetched as ours is, and its final rows are checked. It runs SGD, where we run row-wise Adagrad.

No idle machine was free. These are three rounds in turn on eleven cores of a **busy** Zen 5, at a raised priority. Four cores were the servers'. Twelve workers ran for 3 s without a pause, on 4 million rows in memory.
The new program also has this release's other changes to the servers.

| | million rows a second | server ns a row | client ns a row |
|---|---|---|---|
| 656121a, three copies | 4.73, 4.25, 4.19 | 821, 886, 924 | 377, 348, 429 |
| three copies | 5.15, 5.15, 4.94 | 742, 726, 792 | 353, 340, 369 |
| the same with bfloat16 | 8.01, 7.52, 7.06 | 480, 515, 546 | 251, 290, 280 |
| the same with int8 | 8.94, 9.08, 8.54 | 425, 420, 446 | 260, 255, 264 |
| one copy | 13.06, 12.58, 12.71 | 247, 262, 252 | 312, 309, 322 |
| ps-lite | 14.60, 11.59, 10.99 | 218, 249, 250 | 415, 428, 412 |

A further run of three copies, under a profiler, cost 910 ns.

**Both targets are missed.** One copy is level with ps-lite, and three with int8 carry 0.61 to 0.78 of its rate. The workers' seven cores may have held it back, so trust the costs more than the rates.
A row of the standard job costs 0.82 to 0.90 of what it did, where the target is 0.8.

**Guessed wrong.** An earlier comparison had one copy at 1.5 times ps-lite, whose row then cost about 490 ns. Most likely that measured the table that we had given it.
With the same lookups and the same bytes through the same kernel, we see no way to twice its rate.
