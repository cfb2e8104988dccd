# 0017: Checkpoints are paced, and give way to a busy disk

> **Partly superseded** by [0018](0018-checkpoint-deadlines.md) and [4632](4632-checkpoints-as-fast-as-the-log.md), which decide when a checkpoint is due. Checkpoints are still paced.

**Problem.** A checkpoint shortens the log that a restart must read, but shares the disk with the log that every push
waits for. In the standard job one round over all replicas writes 14 GB. Every 45 s, that is 310 MB/s, on a disk that
sustains 490.

**Built both ways.** The baseline (0dce483) writes each checkpoint in a burst when it is due. Since 09d9141 a node earns
credit each tick, just enough to get round its shards within the period and before the log spans five times its rows.
Since 74a11bc the clock earns nothing while the log's syncs are slow; the log's growth still does (`node/upkeep.rs`).

One run each on a virtual AMD EPYC, with `embedps bench --workers N`: bursts for 60 s, paced (2a1c622) for 110 s. All 24
replicas completed a checkpoint in every run.

| workers | | p99 step wait, ms | p99 acknowledgement, ms | disk bytes a row | most log on all nodes, GB | restart, s |
|---|---|---|---|---|---|---|
| 2 | bursts | 12 | 726 | 1,795 | 20 | |
| | paced | 6 | 106 | 1,938 | 24 | |
| 3 | bursts | 1,122 | 2,474 | 1,460 | 26 | |
| | paced | 258 | 1,013 | 1,561 | 28 | |
| 4 | bursts | 2,258 | 3,495 | 1,294 | 25 | 8.2 |
| | paced | 11 | 477 | 1,342 | 33 | 6.4 |

**Choice: paced.** Waits were shorter at each load. The log grew up to a third longer, and the one restart was no slower.
The commits differ in more than this ([011](0011-pulls-before-pushes.md)) and so do the windows, so not all of the gain is
the pacing's.

**What failed.** Putting off was meant to leave a busy disk to the log, which needs 790 bytes a row. It saved no bytes:
checkpoints still took 41 to 59% of what was written, and three workers did worse than four. A likely reason is that this
disk syncs quickly until its allowance is spent, so the sign comes too late.

A longer period came next: see [018](0018-checkpoint-deadlines.md).
