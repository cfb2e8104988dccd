# 0018: The log says when a checkpoint is due

> **Partly superseded** by [4632](4632-checkpoints-as-fast-as-the-log.md). With a log, a checkpoint is now put off until the log has grown by most of the rows' size.

**Problem.** On a disk that is the limit, checkpoints every 45 s were 41 to 59% of what was written
([017](0017-checkpoint-pace.md)). And the log's default bound was at most 16 GiB, so a node with 100 GB of rows would have
written all of them for every 14 GB of pushes.

**Tried**, each on top of the last, with `embedps bench --workers N` on a virtual AMD EPYC. Single runs, on several such machines.

| | workers | disk bytes a row | p99 step wait, ms | p99 acknowledgement, ms | elections | most log on all nodes, GB | restart, s |
|---|---|---|---|---|---|---|---|
| every 45 s (2a1c622) | 4 | 1,342 | 11 | 477 | 0 | 33 | 6.4 |
| every 3 minutes | 7 | 975 | 3,559 | 2,046 | 4 | 43 | |
| each shard has a deadline in bytes of log (da4ff1d) | 5 | 1,055 | 18 | 882 | 4 | 45 | |
| and gives way to a busy disk, but for 10 MB/s a node | 5 | 1,030 | 12 | 399 | 0 | 49 | |
| and gives way wholly (61709b4; measured at 8634c07) | 5 | 1,042 | 8 | 273 | 0 | 50 | 9.0 |

The last two rows also have the flow control of [026](0026-overload.md).

**Choice.** The last. A shard holds on to the log from the start of one checkpoint to the end of its next, so each has a
deadline, and the node writes at the slowest even pace that misses none (`node/deadlines.rs`). While syncs are slow it writes
nothing, for as long as half again that pace can make up for it. The log may take five times the rows, or a sixth of the disk.

**The price.** Half as much log again, and restarts of 9 to 15 s in place of 6 to 8; `--log-limit` buys those back. In memory
mode, the checkpoint that `recover` falls back on may be three minutes old and more, where it was about one.

**What failed.** The longer period alone. A round began when half the log's span was used, and went at the speed for a whole
span, so the log ran into its bound. The short period had hidden that.

**Guessed wrong.** That overwriting old log files was slow, and then that deleting old checkpoints was. `dd` showed neither:
this disk takes about 2 GB/s, and then for 10 to 30 s at a time 350 to 550 MB/s, whatever is written. In one such spell,
right after the table had been filled, it barely took the log of four workers. Those spells are the tail of the acknowledgements.

**Not tried.** Writing only the rows that changed: with this skew about half of them do in a round, by arithmetic.
Lossless packing of gradients would save about a tenth, where `bfloat16` saves half.

**Found later,** by an outside check with a log of 16 MiB: a push whose parts were larger than the logs stopped the cluster.
Each leader filled its log with its own part, and no follower with a full log took another's. Letting it take one append
for each checkpoint (dfa2a9e) cured that case alone: in the simulator's seed 28344, the uncommitted entries of a shard without
a majority then filled the log, and stopped a sound shard. Now uncommitted entries do not count against the bound, which cures both.
Endless copies with a log of 4 MiB, before these changes and after, had another cause: see [036](0036-lagging-replicas.md).
