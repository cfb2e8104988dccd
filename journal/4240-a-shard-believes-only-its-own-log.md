# A shard believes only its own log

**Problem.** A study of `recover` found four wrong answers with one cause. A shard's state, or the catalog's map, was taken as proof of work that lost entries had done.

| Case | Wrong answer |
|---|---|
| A writer is restarted after the checkpoint that `recover` starts from. | The fenced process can push again. |
| A table was once restored under the name that a newer table has in the snapshot. | `recover --from` gives it the newer table's rows. |
| A shard goes back to old disks with the catalog, to before a restore or a clone. | It follows the map, and serves the table as initial values. |
| The same, to before a `forget_writer`. | It acknowledges the next job's batches, and skips them. |

## `recover` fences every writer

A restarted shard cannot know whether a lost entry gave a name to a newer process. So the first state of a history has no holders.

[Bug 3923](bugs/3923-recover-gives-a-name-back-to-a-fenced-process.md) tried this for checkpoints, and rejected it because every named writer must restart. It also lists the two other ways.
We now accept that price, since `recover` is rare and a right answer comes first. The rule covers replicas too, so it has no exception. It needs no new bytes, and holds at every level.
`embedps follow` already takes its names again after a `recover`.

## `--from` pairs tables by ID

The command used to try the ID, then the name under which a table was restored, then its present name. The second guess outlived its meaning once the name had gone to another table.
Now only an ID makes a pair, and the operator spells out any other as `--same-table TABLE=NAME`.

The first plan was to delete the map's record of the restored name. But a swap leaves no trace in a table. A script that restores two tables, swaps them and gives both plain names
was right before, and would then have crossed their rows in silence. So the record stays, and can only refuse the short form.
