# 3494: A retry pushed gradients from before a roll-back

**Found by.** The tester of the PyTorch layer's fixes.

**How it showed.** A step of `TrainPipeline` raised, and the loop called `load`. The next `progress` pushed the old gradients into the restored rows.

**Cause.** The pipeline always put back the gradients of a failed step.

**Fix.** It runs the pass again if one of its tables has been restored since.

**Cost.** One more pass. A load that restores no table, as inside `keep_rows()`, goes unnoticed, and needs `reset()`.

**Test.** `test_a_spike_that_was_rolled_back_and_cleared_is_not_pushed`.
