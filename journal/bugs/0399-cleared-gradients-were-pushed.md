# 0399: Gradients that `zero_grad()` had cleared were pushed, or ended the job

**How it showed.** After a skipped step, a worker that did not use the module in the next pushed the old gradients, or raised for their NaN.

**Cause.** A clearing was noticed only at the module's next pass. Another worker's gradient for the stand-in hid it.

**Fix.** The clearing itself drops them, since the stand-in sees it ([397](0397-any-change-was-a-factor.md)).

**Cost.** None.

**Test.** `test_gradients_that_were_cleared_are_never_pushed_under_ddp`, `test_gradients_that_were_cleared_are_never_pushed_in_one_process`.

**Attacked.** Clearing by `detach_()` and `zero_()` was run, and the rest was read. Nothing came of it.
