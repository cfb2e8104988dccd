# 5113: `resume` undid a clone and swap

**Found by** the tester of the PyTorch connector (L104).

**How it showed.** A job with `offsets` and one table replaced the clone with the checkpoint's rows, or could not start if the clone had another storage. Jobs without writers did the same.

**Cause.** A change of all table IDs was taken for a restore, and going back never asked whether a checkpoint holds the rows that it replaces.

**Fix.** The clone carries the run's mark and positions, so the job goes on with it, and saves it at once. Until that save, `resume` raises rather than go back over it.

**Tests.** `test_a_job_with_offsets_goes_on_with_a_table_that_was_cloned_and_swapped`, `test_a_job_without_writers_does_not_undo_a_swap`.
