# 5146: A table that was unfrozen just before a save was not recorded

**Found by** the tester of the fixes to `Checkpoints`.

**How it showed.** A killed loop could not restart, and a rollback left that table's later training in place.

**Cause.** Only a push took a table in, and `save` had put it into the run first.

**Fix.** `save` takes in the tables that join the run by the same code.

**Test.** `test_a_table_that_is_unfrozen_just_before_a_save_resumes_and_goes_back`.
