# 0558: An optimizer that was made with another rate, and then loaded, moved the rows 100 times too far

**How it showed.** A job made its optimizer with 0.001, and loaded the state of one that was made with 0.1. The dense layers went on as before, and the rows' factor went from 1 to 100.

**Cause.** The factor is relative to the rate that the optimizer was made with ([419](0419-a-first-rate-of-zero.md)), and no state holds that rate.

**Fix.** The step raises if the loaded `initial_lr` is neither that rate nor the one that the optimizer's own scheduler had noted. Without a scheduler it raises if the loaded rate is higher.

**Cost.** A schedule by hand that has gone above the first rate cannot be resumed: make the optimizer with the highest rate. A `CyclicLR` must be made before the state is loaded.

**Still open.** A lower rate without `initial_lr` is what a plateau leaves too, and `OneCycleLR` notes a rate of its own. So (made with 0.1, loaded into one made with 10) and (made with 10, lowered to 0.1) have the same state. A key of ours in the state would tell them apart, but `torch.distributed.checkpoint` then refuses every older checkpoint. A file of its own in `save` would serve those who use that, and was not tried.

**Test.** `test_an_optimizer_that_is_resumed_with_another_rate_is_right_or_refused`; open: `test_an_optimizer_that_is_resumed_with_a_higher_rate_and_no_scheduler_is_right_or_refused`.

**Attacked.** By reading, and by running its tests again. Nothing was found.

**Since.** [756](0756-the-full-rate-in-the-state.md) mends the rest, and replaces this check.
