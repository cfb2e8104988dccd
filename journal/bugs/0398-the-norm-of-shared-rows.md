# 0398: Clipping by the 2-norm was wrong for shared tables and for several workers

**How it showed.** Clipped to 1, a step had a norm of 1.41 with two modules on one table, and of 0.71 with two workers.

**Cause.** Each module took its own norm, without `gradient_scale`, and the workers averaged their norms.

**Fix.** The first module of a table answers for the sum of all that share it and an optimizer (`_norms.py`). If they are then scaled differently, the step raises. Under `DistributedDataParallel`, `clip_grad_norm_` exchanges the IDs, and sums the gradients of rows that several workers have. Other norms exchange nothing, since one worker may take them for a log, and a scaling after one is refused.

**Cost.** Four collectives for each table and clipping, which every worker must make. Clipping in a `Join`, by value, or of averaged rows without the wrapper is refused. `test_workers_clip_alike` had asserted the mean of the norms, the root of 18. It now asserts the true norm, the root of 15.5, and the same rows.

**Test.** `test_the_norm_of_a_shared_table_is_that_of_its_summed_gradient`, `test_workers_clip_as_one_process_with_the_whole_batch`, `test_random_loops_of_two_workers_train_as_one_process_does`.

**Attacked.** `clip_grad_norm_` on one rank only was run. The job ends with an error of the process group, and no wrong row is pushed. A second reader worked out the root of 15.5 again; the changed test is as strict.
