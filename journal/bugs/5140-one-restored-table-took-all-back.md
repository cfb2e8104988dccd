# 5140: A restore of one table took all tables back

**Found by** the tester of the fixes to `Checkpoints`.

**How it showed.** With `offsets`, a restore of one table from step 10 made `resume` take an untouched table from step 100 back to 10, even with `adopt=True`.

**Cause.** The plan chose to go back before it asked whether the tables were of one step.

**Fix.** It asks that first. Whatever the reason to go back, it now raises if that would take a table that nobody has replaced past the last checkpoint.

**Test.** `test_a_restore_of_one_table_takes_no_other_back`.
