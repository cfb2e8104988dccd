# 3823: A skipped gradient was pushed in a process group

**Found by.** A tester, by reading.

**How it showed.** On two ranks, a custom optimizer left out the gradient and applied only its weight decay. The rows got the gradient all the same.

**Cause.** In a process group, any write to the stand-in without a read of its gradient was taken for ZeRO's broadcast of another rank's step.

**Fix.** The stand-in begins a watched step at 0, where decay leaves it. Only another value counts as a broadcast, and otherwise the step raises, as it does in one process.
A step that skips the gradient and adds noise still looks like a broadcast.

**Tests.** `test_a_step_that_skips_the_gradient_pushes_on_no_rank`.

**Cost.** A rank of ZeRO that does not own the stand-in may wait for its device once a step.
