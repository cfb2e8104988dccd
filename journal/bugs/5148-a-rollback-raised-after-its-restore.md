# 5148: A rollback with `tables=` raised after it had replaced the rows

**Found by** the tester of the fixes to `Checkpoints`.

**How it showed.** The job had writers, and only read a table that it had not frozen.

**Cause.** The positions in tables that stay were checked only after the restore.

**Fix.** They are checked before it, and the error says to freeze the table.

**Test.** `test_a_table_that_would_stay_ahead_stops_a_roll_back_before_it_begins`.
