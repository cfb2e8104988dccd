# 5143: The way out of a damaged record began at step 0

**Found by** the tester of the fixes to `Checkpoints`.

**How it showed.** In an empty folder, `resume(adopt=True)` returned 0 without writers or with new names, and 50 steps counted twice.

**Cause.** It read only the job's own writers.

**Fix.** It also reads the tables' other writers, and then the step of the `step-*` folder that was loaded. If neither exists it still returns 0, and `save(step)` sets another.

**Test.** `test_an_adoption_in_an_empty_folder_goes_on_from_the_rows_step`.
