# 0815: Writers that found no room refused a restore

**How it showed.** A shard had 86,000 long names with positions in a table that stayed, and the next restore failed with "no room for more writers". So did one whose rows fitted a node's memory, and whose writers did not.

**Cause.** A restore gave every shard all positions, or nothing. A shard's state is one message and one record, so it needs a bound ([539](0539-the-writers-of-earlier-restores.md)). Cutting it into pieces would leave the bound of memory.

**Fix.** The rows are restored, and the writers that are left out are stopped, like those on which shards disagree ([198](0198-unknown-positions.md)). There is no room to list them, so one name stands for all: `(unlisted)`, which a shard always takes.
In a table where its position is unknown, so is that of every writer that has none of its own. It is a writer like any other, so logs, checkpoints, copies and snapshots keep it with no new field, and it goes with its tables or by `forget_writer`.

**Cost.** New writers are stopped in those tables too, since no shard can tell them from the ones left out. One call lets them all go on. `writers()` shows 0 for such a writer if another shard had room for it.
A restore that lacks memory for the writers alone now succeeds with a warning, where it advised to drop the old tables. One that lacks it for the rows takes 3 s longer to fail, if it has writers.

**Test.** `test_a_restore_is_not_refused_for_the_writers_of_other_tables`, `test_the_writers_that_a_restore_has_no_room_for_are_stopped_until_they_are_forgotten`,
`a_full_shard_stops_the_writers_that_it_has_no_room_for_until_it_is_told_to_forget_them`. Planted: `unlisted-writer-goes-on`.

**Attacked.** By running: one of two shards was full at a restore, and a snapshot of that went back into the same cluster and into one of three shards. There the writer was forgotten, and then `(unlisted)` on one shard after another,
and a snapshot of that went into a third cluster. The writer stayed stopped, and changed no row, until the last shard had forgotten the name. A user's writer of that name stops nobody, since no batch has the number that means unknown. Followers were not tried. The planted bug is caught.
