# 5622: Deleting a checkpoint ended a Lightning run with an `AssertionError`

**Found by** the second tester of the fixes to trainers.

**How it showed.** `OnExceptionCheckpoint` deleted its file at the end of a run that had neither saved nor restored rows.

**Cause.** Nothing had read the folder's record.

**Fix.** Rank 0 reads it then, alone.

**Test.** `test_the_run_after_a_crash_ends_well`.
