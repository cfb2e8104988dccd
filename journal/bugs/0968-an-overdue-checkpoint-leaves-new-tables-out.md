# 0968: In memory mode, new tables that took turns faster than the disk put checkpoints off

**How it showed.** See [897](0897-tables-faster-than-the-disk.md).

**Cause.** A draft goes through the tables by their IDs, so it ran after each new one, and was given up for holding two that took turns.

**Fix.** An overdue draft of a replica in memory ends before the first table that was made after it began, and does not count such tables. Its stamps then say too much, which only a replay of the log would notice.
There is none: `recover` takes the checkpoint as of its beginning, when those tables did not exist, and an orderly stop disowns every checkpoint that began before the last entry.

**Cost.** `recover` from such a checkpoint has no rows of those tables, where it might have had some.

**What stays open.** Tables that exist when the draft begins, and are then filled and dropped in turn. The fix was tried on that, and fails. To leave one out could lose rows that are older than the draft, since rows are counted only now and then.
To keep it needs a way to take a dropped table's pieces out of a draft, and the store has none.

**Test.** `tables_that_take_turns_faster_than_the_disk_do_not_put_off_checkpoints` now passes. See also `a_table_that_a_checkpoint_has_left_out_keeps_its_rows_over_a_stop`
and `no_checkpoint_that_goes_with_a_log_leaves_a_table_out`, whose planted bug is `table-left-out-beside-a-log`.

**Attacked.** By running, with four seeds each, from the moment that a table was left out. After a stop of all nodes, and after a stop that a crash cut short, every replica had every row. After a crash of all and `recover`,
an older table had all its rows, and the new one was empty and took pushes. Those runs did not check which checkpoint `recover` chose. By reading: a start takes no checkpoint from before the origin that its stop wrote.
A replica that retires keeps only a draft that began at its last entry. Copies are cut from memory. The plan counts the pushes in the head, all of which the checkpoint has. No table has an ID above its set's version, also after a restore or `recover`. Nothing was found.
