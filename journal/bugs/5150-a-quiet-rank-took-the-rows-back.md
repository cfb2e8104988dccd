# 5150: A quiet rank made a restart discard training

**Found by** the tester of the fixes to `Checkpoints`.

**How it showed.** One of two ranks skipped its empty steps. After 540 steps and a clean stop, `resume` took the rows back to step 0.

**Cause.** The replay began at the quiet rank's position, which the other's ring of offsets had forgotten.

**Fix.** A rank that is over a replay's length behind is lifted past the steps for which the log gave it nothing. Smaller lags are still replayed, since a rank that merges owes a share of the others' gradients. If the log still does not reach, and nothing was restored or recovered, `resume` raises.

**Test.** `test_a_rank_that_skips_its_empty_steps_holds_nothing_back`.
