# 3487: A skipped step was pushed

**Found by.** Its author, in entry 1311.

**How it showed.** A custom optimizer skipped a spike but counted the step, and the rows got the spike.

**Cause.** Any change of the optimizer's state passed for a step.

**Fix.** A step is taken if it read the gradient and moved the stand-in, or added the gradient to its state. It is skipped if it left the stand-in alone, and kept no more of the gradient than its size. Anything else raises.

**What failed.** The first version refused good steps of the random loops. The second module of a table shows a gradient of 0, and a `foreach` step leaves the stand-in's version as it is. That write is now counted.

**Cost.** Each step of a custom optimizer reads the stand-in, which waits for a GPU. An optimizer that gathers a copy or a multiple of the gradient without moving is refused. In a process group, a step that moves without the gradient still passes for ZeRO's.

**Test.** `test_the_rows_step_when_a_custom_optimizer_does` and `test_a_step_that_may_have_been_skipped_is_refused`.
