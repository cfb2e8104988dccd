# 5121: After a rollback to before a feature, `resume` skipped batches

**Found by** the tester of the PyTorch connector (W105).

**How it showed.** After a rollback to step 10, the program with the feature resumed at 39.

**Cause.** The stale table was taken for the front, and the restored one for rare.

**Fix.** Only the last run's tables give the step. Another that is ahead makes `resume` raise.

**Tests.** `test_a_table_that_a_roll_back_has_left_out_skips_no_batch`.
