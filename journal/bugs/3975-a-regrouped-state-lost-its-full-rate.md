# 3975: A regrouped state lost its full rate

**Found by.** The tester of the fix of [3824](3824-rows-were-taken-for-a-bias.md).

**How it showed.** With groups by `ndim` and rates set by hand, a state of 0.3.0 loaded, and the first step raised. A state with another module in a third group did not load.

**Cause.** The stand-in moved, and the full rate stayed with the biases. The hook also expected every stand-in to leave one and the same group.

**Fix.** If the biases' group was made with the rate that the state tells, the optimizer is made as before, so the matrices' group keeps its own. Otherwise it takes the biases', if both were saved at one rate.
Copying it whenever the rates are equal would be wrong for two schedules that end at one floor. Groups whose sizes fit are left alone.

**Tests.** The three tests of old groups' rates and of a third group, in `test_torch_dimensions.py`.

**Left.** `load` missed the full rate until [3990](3990-load-missed-the-full-rate-of-old-groups.md). One case still raises, and works if the old groups are kept.
With an optimizer for each group, `load_state_dict` would need a hook on one that holds no module. That was not built, since it would loosen the check of every optimizer in the process.
