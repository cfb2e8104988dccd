# 5235: A group that the loop had added could not resume with its scheduler

**Found by** the tester of the trainers' fixes.

**How it showed.** `resume` refused "another rate", though the group was built as before.

**Cause.** A late group's first settings were taken at the next save, after the scheduler had changed them.

**Fix.** They are noted when the group is added.

**Test.** `test_a_group_that_the_loop_has_added_goes_on_with_its_schedule` in `tests/pytorch/test_torch_resumed_optimizers.py`.
