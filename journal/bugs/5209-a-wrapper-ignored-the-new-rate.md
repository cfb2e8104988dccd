# 5209: An optimizer from Accelerate ignored the new rate (W109)

**Found by** the tester of the PyTorch connector.

**How it showed.** It was built with 0.003, and ran at the saved 0.1.

**Cause.** Any optimizer with a `state_dict` of its own was loaded whole, with its settings.

**Fix.** Known wrappers are unwrapped. Any other optimizer still loads its state whole, but its settings follow the same rule as all. See [5201](../decisions/5201-an-optimizer-and-its-scheduler-are-one.md).

**Test.** `test_without_its_scheduler_an_optimizer_has_the_programs_rate` in `tests/pytorch/test_torch_resumed_optimizers.py`.
