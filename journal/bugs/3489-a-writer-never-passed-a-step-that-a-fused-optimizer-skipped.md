# 3489: A writer never passed a step that a fused optimizer skipped

**Found by.** The tester of the PyTorch layer.

**How it showed.** Each restart raised that its next batch would pass one that some shards lack.

**Cause.** Only a step that the scaler left out was noted as skipped. A fused optimizer skips within its step.

**Fix.** Such a step is noted too, as is one that a custom optimizer skips.

**Cost.** None.

**Test.** `test_a_restarted_writer_gets_past_a_step_that_a_fused_optimizer_skips`.
