# 5232: A saved rate came back under a fresh warm-up, and a new peak was ignored (W108)

**Found by** the tester of the trainers' fixes.

**How it showed.** A warm-up that was not in `extra` climbed to 100 times the rate, if something else there held the optimizer. `CyclicLR` with a new `max_lr` trained at the saved one.

**Cause.** The rate came back if any holder was saved, whatever other schedulers the optimizer had. `CyclicLR` keeps its peak outside the group, where the comparison did not look.

**Fix.** A load that would bring the rate back is refused while the optimizer has a living scheduler that `extra` does not hold. `CyclicLR`'s peak is saved among the bounds. Schedulers that do not derive from PyTorch's, and are not in `extra`, stay unseen, like a rate that is set by hand.

**Test.** `test_a_saved_rate_is_not_given_to_a_scheduler_that_begins_again` and `test_another_peak_and_a_scheduler_without_its_optimizer_are_refused` in `tests/pytorch/test_torch_resumed_optimizers.py`.
