# 5120: Batches counted twice after a restore of rows that other writers made

**Found by** the tester of the PyTorch connector (W104), in random runs.

**How it showed.** The rows were at step 20, and `resume` returned 10.

**Cause.** It read only the last job's writers, unless they looked too old.

**Fix.** The rows' mark says which run made them, and the record which writers that had.

**Tests.** `test_restored_rows_go_on_from_the_position_of_the_writers_that_made_them`.
