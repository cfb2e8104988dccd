# 4821: Checkpoints of a model as a whole

**Problem.** Every team had to write the same code around `save` and `load`, and our own example got it wrong ([4380](4380-restarts-go-on-from-the-rows.md)).
In a trial as a user, 36 clones for an A/B test were of steps from 400 to 1,000, and their writers fenced production. An added feature made `resume` return 0.
The example refused another number of ranks, undid a restore, and deleted nothing. At 60% fill, no checkpoint could be loaded.

## The record

| option | verdict |
|---|---|
| a file `latest`, replaced by a rename | S3 has no rename, and it cannot say that a roll-back has begun. |
| the folders' names and times alone | After a roll-back, the newest folder is of the line that was left. |
| a table in the cluster | It would be lost with the cluster. |
| numbered files, each with the whole record, never replaced | Chosen. It needs only a write that fails if the file exists, which also stops an older job on the same folder. |

A roll-back is noted before the first table changes, and the note goes only when the writers are ready. A resume that finds it does all of it again.

## Where to go on

| option | verdict |
|---|---|
| always take the rows back | It is exact, but two billion rows take half an hour, and serving loses the last hour. |
| the least position over all tables and writers | An added or a rare table holds it at 0, and a new writer has none. |
| the greatest position | It leaves up to 16 batches half applied. |
| level all writers at each save and resume, replay a short gap, and else go back | Chosen. |

Levelling pushes the last batch's number with no IDs. After it, a table that lags by more than a worker's window can only be one without IDs.
A half-pushed batch can be completed only by the writers that began it, so other ranks go back to the checkpoint. So does a job without writers. That needs a checkpoint to exist, so the first resume saves one.

## Partitions

The offsets in a checkpoint's metadata are of its step, and the rows are later. We considered a writer for each partition, which needs a client and a push for each, and a row with the latest offset, which loses the batches under way.
We chose a write-ahead log of each step's ranges, in a table, as stream processors do. It costs one acknowledged write for each step. Only steps that some shard may have are recalled, so a loader's lead never binds the next job.

## An added table

A roll-back to before the table existed must reset it and its new layers. Emptying it would lose rows that were loaded before training, and a full checkpoint at each addition would write the whole model.
So the resume that first sees it saves only the new tables and parameters.

## What we got wrong, and what is left

- `get_state_dict` takes a step with zero gradients if the optimizer has no state, which would shift Adam's bias correction in the first checkpoint. We map the state to names ourselves.
- Loading the optimizer's groups would have given a fork production's rate. Only what training has changed is loaded.
- We assumed that a resume could finish any roll-back. After `drop_first` the names are reserved, so the job cannot even build its model. Empty tables in their place would be served as if they were rows. Hence `finish_roll_back`, which the error names.
- After a restore by hand, we first took the checkpoint's writers for those of the rows. A job in between may never have saved, so the record keeps all jobs' names.
- We first began at the checkpoint's position at the least. After `recover --from` a backup a few steps older than that, a shard then missed batches with no error. Such a shard now takes the job back.
- A partition that was new at a restart got samples in a replayed step, which some shards skip. It now waits until the replay is past.
- A fork writes its rows twice, or three times from the present step, so that its folder never names production's tables.

## Checks

The tests crash a save, a roll-back and a fork before each of their changes to the folder or the cluster, and compare rows, dense layers and momentum with a serial run.
We also killed a job with `SIGKILL` at random, 96 times in eight runs, between one and three ranks, with six partitions, roll-backs, an added table and, in half of them, `merge_ranks`. At the end of each run, every sample had counted once.

Seconds for rows of 32 floats, in single runs of the checked build on a machine with six times more threads than cores. Nothing grows faster than its input. A call of `offsets` took 30 ms there.

| model | save | resume | roll back | fork |
|---|--:|--:|--:|--:|
| 3 tables of 1,000 rows | 0.5 | 0.2 | 1.3 | 2.0 |
| 300 such tables | 0.9 | 0.9 | 1.8 | 2.6 |
| one table of a million rows | 1.1 | 0.3 | 3.2 | 4.9 |
| 16 million dense parameters, with Adam | 1.4 | 1.0 | 1.9 | 4.0 |
