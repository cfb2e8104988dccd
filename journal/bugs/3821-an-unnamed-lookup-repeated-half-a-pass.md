# 3821: An unnamed lookup repeated half of a pass

**Found by.** The developer who fixed 3721.

**How it showed.** A lookup that a pipeline's `ids` had left out raised in an outage. The retry counted the batch again in a BatchNorm, and could hang a `Join`.

**Cause.** Such a lookup pulls inside the model, and the pipeline called the model again whatever its first try had done.

**Fix.** The pipeline copies the model's small buffers before each pass, and puts them back after any error. If that cannot undo the pass, the next call refuses:
in a `Join`, or after a change to a module with a large buffer. At first it also refused after any change inside DDP. But DDP's own broadcast is such a change,
and `test_one_rank_can_repeat_progress` failed in 4 runs of 10. So ranks that get their buffers from rank 0 leave them as they are, until the next broadcast.
Refusing every unnamed lookup would have stopped programs that work. Random generators and Python attributes are not put back, which led to 3971.

**Tests.** `test_a_repeated_batch_counts_once_in_a_batch_norm`, `test_a_pass_that_cannot_be_undone_is_not_repeated` and `test_a_pass_that_a_join_has_counted_is_not_repeated`.

**Cost.** Each step walks the modules, and copies each buffer of up to 65,536 elements. That was not timed.
