# 0397: Any change to the stand-in's gradient was taken for a factor of the rows

**How it showed.** `clip_grad_value_` made 10,000 rows' gradients 50 times too small, and the 1-norm 100 times too large. Averaging moved two workers' rows by -5 and -5 instead of -1 and -9.

**Cause.** The rows were multiplied by the ratio of the stand-in's gradient at the step to what it had been.

**Fix.** Nothing is inferred from its value. An attached stand-in gets a class whose `.grad` is a tensor without memory, which sees each operation (`_stand_in.py`). Norms are taken of the rows; scaling, clamping and clearing are done to them. Any other write raises, and so does a scaling after a read that only the norm could answer. The step then raises too, until `zero_grad()`. `DistributedDataParallel` works below Python on the real gradient, which now only carries overflows to the other workers.

**Cost.** An `all_reduce` of the stand-in's gradient by hand, added noise and a replaced `.grad` are refused. Each operation on that gradient goes through Python. It rests on more of PyTorch's private names, and was run with 2.14 on a CPU alone.

**Test.** `test_every_kind_of_clipping_is_right_or_refused`, `test_averaging_the_dense_gradients_does_not_scale_the_rows`, `test_a_change_that_the_rows_cannot_follow_is_refused_until_it_is_cleared`. `tests/test_torch_random_loops.py` compares random loops with plain PyTorch, in one process and in two, and accepts no refusal.

**Attacked.** Hooks on the stand-in and scalings by hand were run, and two ways got past the refusal: [552](0552-a-hook-on-the-stand-in.md), [553](0553-a-norm-hid-a-wrong-read.md).
