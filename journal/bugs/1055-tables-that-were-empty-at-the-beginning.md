# 1055: In memory mode, tables that were made ahead of their turns put checkpoints off

**How it showed.** See [897](0897-tables-faster-than-the-disk.md). [968](0968-an-overdue-checkpoint-leaves-new-tables-out.md) had mended it only for tables that were made after the draft began.

**Cause.** The draft ran after each table as it filled, and was given up for holding two. It could not leave them out, since the replica's counts of rows are a tick old.

**Fix.** An overdue draft of a replica in memory begins with a job that lists the tables which have a row or a count. Jobs keep their order, so the list is exact for the draft's index. The draft passes over
every other table with an empty piece, and goes on with the next in the list. All that it leaves out is newer than its beginning, as of which `recover` takes it. The rest of the argument is that of 968.

**Cost.** `recover` from such a checkpoint has no rows of those tables, where it might have had some. One more job for each overdue draft. No format has changed.

**Test.** `tables_that_were_made_ahead_of_their_turns_do_not_put_off_checkpoints` passes unchanged. `a_checkpoint_that_leaves_tables_out_has_the_rows_of_those_around_them` runs `recover` from that one disk.
Its planted bug is `checkpoint-ends-at-an-empty-table`.

**What stays open.** Tables that have a few rows before their turns: see [1056](1056-open-tables-with-rows-before-their-turns.md).

**Attacked.** By running seven stories with 20 seeds each, from 0 to 2.5 s after a table was left out, with one slow disk or three: a stop of all, a drain and then a stop, a copy to an empty disk, a forced `recover`,
a crash just after the next start, `recover` from one stopped disk, and `recover` after the chosen node was lost. Every voter had all rows of that table and of those around it. The stories did not check which checkpoint was read.
By reading: only an entry fills a table, and a stop, a retirement and the end of a copy keep no checkpoint that began before the last entry. Nothing was found.
