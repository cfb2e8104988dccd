# 5212: `CyclicLR` trained the rows at 100 times their rate (W113)

**Found by** the tester of defaults.

**How it showed.** With `SGD(parameters)` and `CyclicLR(0.001, 0.1)`, a table with the rate 0.05 peaked at 5.0.

**Cause.** The rows' factor is the rate over the one that the optimizer was made with. The check for another peak read `max_lr` in the group, where only `OneCycleLR` puts it.

**Fix.** Schedulers are noted when they are made, so `CyclicLR`'s peak is known at the first step. No peak can be known of a `LambdaLR` or of a loop's own schedule, so any step with a factor above 2 raises. A bound of 1 would refuse a small rise by hand, and one of 10 would pass the usual warm-up from a tenth. Lightning's `lr_find` is exempt, since it is meant to try all rates.

**Test.** `test_a_schedule_that_peaks_far_above_the_first_rate_is_refused` in `tests/pytorch/test_torch_schedules.py`. An older test there raised its rate fourfold by hand, and now doubles it.
