# 0009: The baseline

The *baseline*, commit 0dce4835aaf9172577d03ff22afdac9521de558e, is the whole system as it stood before the work on speed.
Later commits are timed in turn with it, because like runs on one machine differ by a fifth or more.

Its figures on the standard workload, on a virtual AMD EPYC of 32 cores, with four for the servers. The commands and the
comparisons are in [the earlier series](2580-the-figures-of-0.1.0.md).

| three replicas on disk, 60 s, one run each | p99 step wait, ms | p99 acknowledgement, ms | server ns a row |
|---|---|---|---|
| 2 workers, 0.21 million rows/s | 12 | 726 | 3,326 |
| 3 workers, 0.32 | 1,122 | 2,474 | 3,334 |
| 4 workers, 0.43 | 2,258 | 3,495 | 2,854 |

It met the targets at none of these loads; one worker was not tried. With four it held six needless elections, its log
reached 25 GB over all nodes, and a restart took 8.2 s. The floor in that run was 1,088 ns a row.

With three replicas in memory and 12 unpaced workers it moved 1.83, 2.25 and 2.79 million rows a second, at 2,139, 1,749
and 1,421 ns a row. At 1.8 million, the longest step wait was 90 ms with a node paused, 114 ms with one killed, and
3.5 s with one slowed tenfold. A row took 290 bytes in each replica. Every run kept the promises.
