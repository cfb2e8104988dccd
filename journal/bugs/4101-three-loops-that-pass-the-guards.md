# 4101: Three loops that still pass the guards (open)

**Found by** the tester of the PyTorch fixes. They are older than those fixes, and no fix was tried.

| How it shows | Cause |
|---|---|
| A plain class steps a dense optimizer, and then the rows' one raises in an outage. After seven batches the dense layer has had eight. | `can_repeat_step` sees only wrappers that have PyTorch's hooks. |
| Old groups that were saved at a rate of 0 move the rows five times too far. | In `_follow_stand_ins` both sides of the comparison are 0, so any guess holds. |
| Assigning a centred square of the gradient, or clearing a part by `torch.narrow(input=...)`, leaves the rows unmoved. | A square counts as a norm, and `_picks_rows` sees only positional arguments. |

**Tests.** `tests/known_issues/test_torch_unguarded.py`, which is expected to fail.

The tester also measured what 4060 to 4063 cost. A factor of shape `[1]` now raises, though 0.3.0 took it. So can `p.grad = zeros_like(p)` for an unused module after a dropped batch, and a foreach optimizer that skips its step. Two of the four cases of `test_old_groups_go_on_with_rates_set_by_hand` now need `embedps_full_lr`.
