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

## Loads leave a mark

A shard reaches any version of the tables merely by reading the map, so that version cannot stand for rows. A restore or a clone now logs `Loaded` in each shard before its last step.
A leader that is given a loaded table without that mark logs `LoadsMissing`, and the shard refuses the table. Children and copies inherit both with the state. `recover` compares marks where it compared versions.

| Option | Verdict |
|---|---|
| The shard halts, since it has provably lost committed entries. | Built first, because it needs no check on the path of a pull. It was wrong: a team's token could finish a restore without marks, and halt every shard. So could a catalog that brings back a dropped clone. |
| The shard leaves the table out of its own set. | Every path refuses by itself, but says that the table was dropped. A follower would believe that. |
| The shard keeps a set of refused tables. | Chosen. A pull tests one empty set. A shard that refuses any table gives no read permits, so its pulls are slower until that is mended. |

The mark comes before the restore's last check of the shards' histories. A shard that is recovered before the mark fails that check, and one that is recovered from an earlier state afterwards loses the mark.

Level 2 logged no marks, so a shard takes the tables that it has on trust as it reaches level 3. That includes staged ones, whose restore may end a moment later.
The rule by versions stays for clusters at level 2 and for their checkpoints, since `recover` cannot ask for `upgrade finalize` first.
