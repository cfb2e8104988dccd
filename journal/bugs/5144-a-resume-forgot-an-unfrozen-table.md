# 5144: Each resume of a warm-up loop forgot its unfrozen table

**Found by** the tester of the fixes to `Checkpoints`.

**How it showed.** An old copy of that table, or one that a rollback had left ahead, went unnoticed and missed batches.

**Cause.** A run covered only the tables that were not frozen at `resume`.

**Fix.** A table that any run has unfrozen belongs to every later run, with its ID, mark and empty pushes. That replaces the list of batches that such a table was owed.

**Test.** `test_an_unfrozen_table_of_another_step_is_noticed_while_it_is_frozen`.
