# 3483: A failed evaluation was trained on

**Found by.** The tester of the PyTorch layer.

**How it showed.** A validation batch raised, and the next epoch trained on it.

**Cause.** The pipeline kept a failed batch, but not the mode that it was for.

**Fix.** Training drops a failed evaluation. An evaluation raises while a failed training step is unfinished.

**Cost.** Such a loop must finish the step, or call `reset`.

**Test.** `test_a_failed_evaluation_is_not_trained_on` and `test_a_failed_step_is_not_evaluated`.
