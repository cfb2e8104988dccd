# 4240: A shard believes only its own log

**Problem.** A study of `recover` found four wrong answers with one cause. A shard's state, or the catalog's map, was taken as proof of work that lost entries had done.

| Case | Wrong answer |
|---|---|
| A writer is restarted after the checkpoint that `recover` starts from. | The fenced process can push again. |
| A table was once restored under the name that a newer table has in the snapshot. | `recover --from` gives it the newer table's rows. |
| A shard goes back to old disks with the catalog, to before a restore or a clone. | It follows the map, and serves the table as initial values. |
| The same, to before a `forget_writer`. | It acknowledges the next job's batches, and skips them. |

## `recover` fences every writer

A restarted shard cannot know whether a lost entry gave a name to a newer process. So the first state of a history has no holders.

[Bug 3923](../bugs/3923-recover-gives-a-name-back-to-a-fenced-process.md) tried this for checkpoints, and rejected it because every named writer must restart. It also lists the two other ways.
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

The shard parks the table that the load replaced, since those rows are all that it has. It does so only while it has no other parked table, which bounds what a team can take by leaving marks out.
A parked table whose mark only some shards have is adopted only with `--empty`.

The mark comes before the restore's last check of the shards' histories. A shard that is recovered before the mark fails that check, and one that is recovered from an earlier state afterwards loses the mark.

Level 2 logged no marks, so a shard takes the tables that it has on trust as it reaches level 3. That includes staged ones, whose restore may end a moment later.
The rule by versions stays for clusters at level 2 and for their checkpoints, since `recover` cannot ask for `upgrade finalize` first.

## A writer's name has an ID

The ID rises each time that the name is forgotten, and each shard has it in its own log. A process that takes the name already looks at all shards first. It now brings the highest ID to each,
and a shard with positions of a lower one blocks the writer. The names from before level 3 have ID 0.

The study proposed IDs from the catalog. They come from the shards, for these reasons:

- The case is that of a catalog that has gone back too. It hands out the old ID again, so only the shards' disagreement shows the loss. The study's own model needs that agreement.
- Workers of 0.4.0 ask the catalog for nothing, and must go on. `connect` would also have waited for the catalog, and 3,000 workers would have made 3,000 changes of the map.
- A shard that lacks a name may have forgotten it, or be from before its first use. An ID for live names alone cannot tell these apart, so a shard remembers 1,024 forgotten names, and one floor for the rest.

The study also expected to delete the tombstones of writers and `rewound.rs`. They stay. They cover what no shard remembers: all shards back from one checkpoint or snapshot, clusters at level 2, and snapshots without IDs.
So `recover --from` can still block a writer needlessly. To end that, the map would have to record which snapshot a table was restored from.

**The model** is `crates/model/src/own_log.rs`, with 932,543 states of two shards, interrupted calls, a rollback and a `recover`. Five weaker variants fail.
One of them counts the calls on each shard alone. That passed while only the first shard could go back, and failed once either could.

**What it leaves open.** Positions that a restore, `--from` or a worker of 0.4.0 has brought are *uncompared* until a newer worker takes the name. A refilled shard rightly has a lower ID than the others, so they give way only to a shard without positions.
If such a shard is rolled back with the catalog after the name's next job has pushed everywhere, the writer is blocked only by `recover`. A worker of 0.4.0 compares no IDs.
