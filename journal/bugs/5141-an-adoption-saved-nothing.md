# 5141: An adoption could save nothing

**Found by** the tester of the fixes to `Checkpoints`.

**How it showed.** After `resume(adopt=True)` and a kill, the next start put untrained dense layers on the rows.

**Cause.** No checkpoint can be saved during a replay, and a folder with a run but no checkpoint passed as the job's own.

**Fix.** An adoption in an empty folder first saves the dense layers alone, and later starts load them until there is a checkpoint. We did not refuse those starts, since a loop that was merely killed must go on. It costs one more save of the dense layers.

**Test.** `test_adopted_dense_layers_outlive_a_crash_before_the_first_checkpoint`.
