# 3990: `load` missed the full rate of old groups

**Found by.** The tester of the fix of [3824](3824-rows-were-taken-for-a-bias.md). [3975](3975-a-regrouped-state-lost-its-full-rate.md) left it open.

**How it showed.** After `embedps.torch.load` of a state of 0.3.0 with groups by `ndim` and rates set by hand, the first step raised.

**Cause.** `load` read only the keys that the new state has. The full rate was saved with the biases, whose group no longer has one.

**Fix.** The planner also reads the saved full rate of each group whose rate it loads, so the hook sees what `load_state_dict` would show it.

**Test.** The `load` cases of `test_old_groups_go_on_with_rates_set_by_hand`.
