# 072: Every replica keeps logging, and keeps its own checkpoints

**Problem.** Twice b37f62a's capacity on disk is 0.64 million rows a second. At 1,045 bytes a row that is 670 MB/s, on a disk that
drops to 350 to 550 for up to half a minute ([018](018-checkpoint-deadlines.md)).

| way | disk bytes a row | |
|---|---|---|
| [pack the log's floats](071-packing-the-log.md) | about 95 fewer | **kept**: it is private to the store, and touches no promise |
| the third replica does not log | 265 fewer, in a prototype without faults | not built |
| one replica in turn writes checkpoints | about 160 fewer, by arithmetic | not built |
| checkpoints of changed rows only | next to none: 96% of rows change in three minutes | not built |

The two large savings were ruled out on paper, because each makes a sentence of the [guarantees](../docs/guarantees.md) false.

- *A replica that does not log* cannot count towards a majority until its disk has caught up, which takes a checkpoint of the whole shard or
  all the log since its last. When one of the two that log dies, pushes would wait for gigabytes, where they now wait for an election. And after a
  crash of its process it would need a peer that logged, where "any majority will do". Taking turns entry by entry avoids the first, but a replica could
  then never restart from its own disk, and the loss of one disk would leave two thirds of the pushes on a single other.
- *A replica that skips its checkpoint* cannot trim its log, unless it relies on a peer's checkpoint. Then the rows are on one disk in three,
  and the loss of that minority loses acknowledged pushes. Keeping the log instead is just a longer `--log-limit`, with restarts three times as long.

**The benchmark's floor** now writes for as long as the run, after it, and reports its first two seconds and its slowest beside the mean.
