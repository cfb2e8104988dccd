# 5100: `Checkpoints` decides from recorded runs

## The problem

A third of the bugs that testers found in 0.5.0 were in `Checkpoints` and the trainers' connectors, and nearly all took only plain use. Four readers in turn had each found another hole (4880, [5030](5030-offsets-after-recover.md)).
`resume` inferred what had happened from positions and names, and in doubt it discarded trained rows with a warning. Bugs 5110 to 5133 are the cases.

## What we chose

Each `resume` or `roll_back` begins a numbered run. The folder records its writers, start, checkpoint and cluster, and every shard of its tables carries its number. Each numbered step advances all those tables.
So the number says whose the rows are, and that run's positions say their step.

The number, or mark, is the position of one extra writer. It therefore travels through snapshots, clones and `recover` with no change to the servers, at every level.

`resume` has three outcomes. The rows stay, they go back in one of the manual's four cases, or it raises. `adopt=True` turns only the last into the first. We added that option because the earlier way out, an empty folder, was itself bug 5117.

## The designs that lost

| Design | Why it lost |
|---|---|
| Table IDs and a fixed list of tables, as the tester proposed | IDs say that somebody restored, but not whose rows came back. Refusing pushes to unfrozen tables would stop Lightning's `fit`. We kept its steps that advance all tables. |
| A record of the run in a table of its own | It stays behind when one table is restored or swapped, or one shard is recovered. |
| Always going back | It is the shortest, but every crash discards training. |
| One position on the server for a writer's whole group of tables | It would end the extra push, and the hooks in `Client.batch` and `close`. But clusters at levels 2 and 3 would still need all of that, so there would be two mechanisms. A table that is restored or cloned alone needs a position of its own anyway, and a step of two blocks needs two pushes under one number. Not built. |
| Advancing the other tables at the end of each block | A step may have a second block for them, whose push would then be refused. So they advance when the next number begins. |
| Refusing to go back past an unfreezing, as the prototype did | A loop without writers that was killed there could not go on by itself. The table is now saved before its first push. |

## Costs

A step that leaves tables out sends one more, empty push. These figures are the prototype's: medians of ten rounds of 100 steps, with three nodes and eight shards on four cores. The ranges overlap widely.

| Step | Without | With |
|---|--:|--:|
| 64 IDs, one table unused | 3.3 ms | 3.6 ms |
| 4,096 IDs, one unused | 5.1 ms | 6.5 ms |
| 4,096 IDs, 30 unused | 6.8 ms | 8.4 ms |
| 4,096 IDs, none unused, so no extra push | 5.7 ms | 6.1 ms |

- Marking takes about 0.1 s for each run, and each folder takes one writer's room.
- A save writes the record once more, to reserve its folder, and every rank reads that file.
- Entering `client.batch`, and `close`, may push. A table's first training writes a note to the folder.
- Release 0.5.0 cannot read a folder once this code has written to it.

## What we guessed wrong

- **We expected less code.** The prototype added 654 lines and deleted 344, and closing its gaps added more. The manual is shorter, and the decision is in one file, but facts cost more lines than guesses.
- **The prototype trusted an unchanged table ID without reading the mark.** An old copy of the folder then passed for the present one.
- **It gave jobs without writers no mark.** Their trained rows then looked like initial values to an empty folder.
- **It went back if ranks were over 32 numbers apart.** Numbers may rise by any amount, so one half-pushed batch could do that. With the same writers a replay is exact at any length, so it is now allowed.
- **A kill while the mark was written would have blocked the next one,** since a writer may not pass a batch that only some shards have. `_marks.advance` gives such batches up.

## What is still inferred

The last run of a folder of 0.5.0, and adopted rows, did not advance all tables. For those, a table that lags by over 16 numbers is still taken for a rare one.
A step that a kill has cut off before the next number cannot be told from one whose other tables were still to come. With the same writers it is replayed, and with others the rows go back.
