# 0072: Every replica keeps logging, and keeps its own checkpoints

**Problem.** Twice b37f62a's capacity on disk is 0.64 million rows a second. At 1,045 bytes a row that is 670 MB/s, on a disk that
drops to 350 to 550 for up to half a minute ([018](0018-checkpoint-deadlines.md)).

| way | disk bytes a row | |
|---|---|---|
| [pack the log's floats](0071-packing-the-log.md) | about 95 fewer | **kept**: it is private to the store, and touches no promise |
| the third replica does not log | 265 fewer, in a prototype without faults | not built |
| one replica in turn writes checkpoints | about 160 fewer, by arithmetic | not built |
| checkpoints of changed rows only | next to none: 96% of rows change in three minutes | not built |

The two large savings were ruled out on paper, because each makes a sentence of the [guarantees](../../docs/guarantees.md) false.

- *A replica that does not log* cannot count towards a majority until its disk has caught up, which takes a checkpoint of the whole shard or
  all the log since its last. When one of the two that log dies, pushes would wait for gigabytes, where they now wait for an election. And after a
  crash of its process it would need a peer that logged, where "any majority will do". Taking turns entry by entry avoids the first, but no replica could
  then ever restart from its own disk alone.
- *A replica that skips its checkpoint* cannot trim its log, unless it relies on a peer's checkpoint. Then the rows are on one disk in three,
  and the loss of that minority loses acknowledged pushes. Keeping the log instead is just a longer `--log-limit`, with restarts three times as long.

**Measured: twice the capacity is missed,** in three runs of three. At 33a0229, `embedps bench --workers 6`, on an idle virtual EPYC whose four nodes share one disk:

| million rows a second | p99 step wait, ms | p99 acknowledgement, ms | disk bytes a row | replicas with a checkpoint, of 24 | elections | server ns a row | the same in memory, for 5 s |
|---|---|---|---|---|---|---|---|
| 0.62 | 1,980 | 3,190 | 946 | 17 | 3 | 2,180 | 1,426 |
| 0.62 | 1,611 | 2,422 | 922 | 15 | 2 | 2,030 | 1,378 |
| 0.62 | 1,615 | 2,544 | 961 | 18 | 0 | 2,045 | 1,398 |

The median step waited 5 ms, and pulls stayed quick. The waits were in `push`, behind a backlog that grew while the disk took 570 to 600 MB/s on average.
So the disk is the likely limit, though its floor was not measured in these runs. The log alone needs about 470 MB/s at this load, which is within the range of the
slow periods. Loads of four and five workers were not run. The bytes count padding, which the 1,045 did not, but a minute holds less than a round of checkpoints.

**A row costs 650 to 750 ns more than in memory,** where the target is 250. By `log_speed`, the three logs take about 190. The rest was not divided up; it includes
cutting and writing nearly one row of checkpoint for each row pushed, and the overload of these runs.

**The benchmark's floor** now writes for as long as the run, after it, and reports its first two seconds and its slowest beside the mean.
