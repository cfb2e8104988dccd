# 5142: A folder that the job had left passed for the present one

**Found by** the tester of the fixes to `Checkpoints`.

**How it showed.** A start with the old folder discarded 50 steps, or counted them twice.

**Cause.** Each folder read only its own mark.

**Fix.** Each run records the other folders' marks. `resume` raises if a new one is on a table that the job has trained, or if a known one has risen on exactly the job's tables. Having an adoption raise the old mark lost, because two jobs that share a table would have stopped each other for ever. They now need one adoption, unless they share all tables.

**Test.** `test_a_folder_that_the_job_has_left_is_refused`.
