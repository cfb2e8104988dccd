# 0419: An optimizer made with a rate of 0 left the rows at their full rate

**How it showed.** With `lr=0` the dense layers stood still, and the rows trained. No later change was followed.

**Cause.** There was nothing to divide by, and `attach` silently followed no schedule. It also took the rate that it found for the first one, so after a checkpoint of `ReduceLROnPlateau`, or after
`OneCycleLR` was made, the factor was wrong.

**Fix.** The factor is relative to the rate that the optimizer was made with, which a wrapper of `Optimizer.add_param_group` notes. So the order of `attach`, the scheduler and `load_state_dict` makes no difference.
If that rate is 0, `attach` raises and says what to do. A further key in the group would have kept PyTorch from loading older checkpoints.

**Cost.** A method of PyTorch's is wrapped. A job must resume with an optimizer that is made with the same rate. For a copy of an optimizer, `initial_lr` or the rate at `attach` stands in.

**Test.** `test_a_rate_that_starts_at_zero_is_followed`, `test_a_schedule_that_is_resumed_moves_a_row_as_it_does_a_parameter`.

**Attacked.** A resume with another rate was run, and moved the rows 100 times too far: [558](0558-resuming-with-another-rate.md).
