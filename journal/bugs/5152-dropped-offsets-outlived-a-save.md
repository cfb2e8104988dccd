# 5152: A dropped table of offsets took the rows back even after a save

**Found by** the tester of the fixes to `Checkpoints`.

**How it showed.** A job that no longer called `offsets` dropped their table, saved and trained on. Its next start went back to that save.

**Cause.** The run's record still had the table's ID.

**Fix.** A save that finds the table gone begins a new run.

**Test.** `test_a_job_that_has_saved_since_their_table_was_dropped_keeps_its_rows`.
