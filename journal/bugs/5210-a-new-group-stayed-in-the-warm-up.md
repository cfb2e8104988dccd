# 5210: An added group stayed at the warm-up's first rate (W110)

**Found by** the tester of the PyTorch connector.

**How it showed.** A new table trained at a hundredth of its rate for good. A group that the loop added after `resume` lost its momentum.

**Cause.** Groups without a match were passed over, while the scheduler's lists were loaded whole.

**Fix.** With a saved scheduler the groups must be the same, in the same order. A saved group of parameters that still train must exist. See [5201](../decisions/5201-an-optimizer-and-its-scheduler-are-one.md).

**Test.** `test_a_part_of_a_schedule_is_not_loaded` and `test_a_saved_group_is_not_left_out` in `tests/pytorch/test_torch_resumed_optimizers.py`.
