# 5208: A new rate at a restart gave 100 times that rate, or 0 (W108)

**Found by** the tester of the PyTorch connector.

**How it showed.** A new warm-up climbed to 5.0 for a rate of 0.05. After a finished cosine decay, a job without a scheduler trained at 0.

**Cause.** The saved `lr` always came back, whether or not its scheduler did. PyTorch's schedulers compute each rate from the last.

**Fix.** Settings come back only with the schedulers that were saved with them. See [5201](../decisions/5201-an-optimizer-and-its-scheduler-are-one.md).

**Test.** `test_without_its_scheduler_an_optimizer_has_the_programs_rate` in `tests/pytorch/test_torch_resumed_optimizers.py`.
