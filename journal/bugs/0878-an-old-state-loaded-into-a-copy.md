# 0878: A copy of an optimizer took an old state's lowered rate for the full one

**How it showed.** An optimizer was copied before `attach`, and then loaded a state of 0.2.0 that had come down to a quarter. The rows moved at the full rate.

**Cause.** PyTorch leaves the hooks out of a copy, so the check of [756](0756-the-full-rate-in-the-state.md) did not run.

**Fix.** A copy whose groups have a full rate gets the hooks again.

**Cost.** None.

**Test.** The cases "into a copy" of `test_a_state_without_the_full_rate_must_have_begun_at_ours_or_be_told_it`.

**Attacked.** By reading only. Nothing was found.
