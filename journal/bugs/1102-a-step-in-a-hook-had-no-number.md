# 1102: On a GPU, a step within `backward()` had no batch number

**How it showed.** An attached optimizer was stepped by a hook of the stand-in, in a block of `client.batch`. On a CPU that worked. On a device the step raised `ValueError` for having no number.

**Cause.** There the hook runs on a thread of autograd's, which has no block. [261](0261-a-pass-of-the-wrong-thread.md) found the caller only for the push at the end of a pass.

**Fix.** A step in the middle of a pass finds its caller in the same way. So its failures are that thread's too.

**Cost.** Such a step lists the threads' frames.

**Test.** `test_a_step_within_a_pass_has_the_number_of_its_caller`, which gets a real thread of autograd's by nesting 70 deep.

**Attacked.** By reading, and by ten runs of its test on a busy machine. Nothing was found.
