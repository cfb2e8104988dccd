# 4880: Trying to break incremental snapshots and `Checkpoints`

**Problem.** Both were new, and only their authors had tested them. We read the code for holes, and tried each on real processes. Each fault below was reproduced before its fix.

## What was wrong

| Fault | Cause | Now |
|---|---|---|
| A partition that joined a few steps after a restart skipped samples. | The ranges that a dead loader had planned gave way only to new ones of the same steps. | A resume deletes them. By the code, that also keeps a loop of crashes from filling the log's ring. |
| A partition that was absent from a replay lost samples on some shards. | Nothing knew which partitions a step had had. | `offsets` raises before the step is pushed. |
| After `recover` from a backup under 32 steps old, a replay dropped samples. | The log is a table, so the shard had lost ranges too. | Gaps in the log take the job back to its checkpoint. |
| A new cluster went on with empty tables, if the only checkpoint was of step 0. | No position is below 0. | The tables' origins decide there. |
| Trained rows without positions, as after `forget_writer`, resumed at step 0 with the first dense layers. | They looked like a restore of step 0. | `resume` raises. |
| An operator's roll-back deleted the job's checkpoints. | It finished a pending save with its own `keep`. | Only a save or a resume deletes. |
| An experiment's roll-back took a table of production back, if `tables=` named it. | Only trained tables had to have the prefix. | All that are saved must. |
| A fork's second try replaced an experiment that had taken the prefix since. | It took all tables with that prefix for its own. | An empty table says whose try it is. |
| A fork of an older step lacked the loaded rows of a table that was added since. | It did not read the additions. | It does, as a roll-back does. |
| After the clock was set back, `restore` of a series took a stale snapshot. | It chose by the names. | The next snapshot notes the later name as overtaken. |

None of these came from a crash in the middle of a call, which the authors had covered. Most came from a program or an operator that did something else after the crash than before it.

**What is left.** A gap shows only after a range that has survived, so a partition whose first ranges were lost still passes. The README lists that. The cure would be a row for each rank and step that counts its partitions.
Our first rule also passed over the step before a restart, since a partition may leave there. That missed a backup that was taken between two jobs. Now a partition that leaves looks like a gap, so a crash in that job's first step goes back needlessly.

What is open has one cause: the log of offsets is searched for gaps, and a partition whose rows are all gone leaves none. A count of each step's partitions would not end it, since a backup can also bring back a stale plan.
The fix to try is to record the shards' histories when a job starts, and to go back whenever one has changed beside half pushed batches. It would replace `has_gaps`, and needs those histories in Python. [5030](../decisions/5030-offsets-after-recover.md) has since done that.

## Options that we did not take

These were only reasoned about.

- **Dropping a dead loader's plans when a partition is first read.** A job that never sees the partition would leave them, and the next would take them for trained.
- **Going back when rows have no positions.** It would replace what may be the only copy of newer rows, as in a follower's cluster.
- **Names that never go down.** One jump of a year would put all later names a year ahead, and `--at` could reach none of them. For the same reason `--at` ignores the notes.

## What held

Each ran once, on a busy machine.

- Three loops of `--incremental --keep 1` side by side, each restoring after every round: 30 of 30 restores had that round's pushes.
- A chain of 65 on 16 shards, with admission counts, was written and restored exactly under `ulimit -n 1024`.
- Part 0 was killed at five points of a round on S3. Each restore gave a whole snapshot, and the next round built on it.
- A roll-back that two ranks were killed in was finished exactly by one, and by three.
- A restore whose chain was deleted under it failed, and changed nothing. Among four series in one folder, `--at` chose rightly or refused.
- In four random runs of 13 lives, with half pushed batches, a loader's lead, changing partitions and writers, roll-backs and splits, every sample counted once.
- A scan was exact across a split, a leader's restart, an `alter` and a swap, and raised after a restore.
- pandas, PyArrow, `torch.load`, `embedps.torch.load` and `import` refused an incremental folder or its series.

We had guessed that a writer's steps without numbers would resume at 0. They are refused.
