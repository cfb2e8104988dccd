# 0463: One changed table stopped all the others when the follower restarted

**How it showed.** A table was dropped, or made again with another `dim`. The running follower went on, and its successor exited for ever.

**Cause.** The check at the start took every missing table and unfit copy for a mistake in the command line.

**Fix.** One that has a record from this source is no mistake, and is treated as while running. A follower all of whose copies are unfit exits with the reason, at its start or later.

**Cost.** None.

**Test.** `test_a_table_that_has_changed_at_the_source_does_not_stop_the_others_at_a_restart`.

**Attacked.** Only read, and its test run. Nothing was found.
