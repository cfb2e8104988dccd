# 6303: A fork without writers counted the optimizer's steps

**Found by** the tester of the fixes to `Checkpoints`.

**How it showed.** After the steps 0 and 5, the fork began at 2.

**Cause.** A count of steps is not a step's number.

**Fix.** The counting is gone. A job without writers that has stepped since its last `save` or `resume` cannot fork the present.

**Test.** `test_a_fork_without_writers_does_not_count_steps`.

**Cost.** One `save` before such a fork.
