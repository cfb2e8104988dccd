# 0403: Without `attach` you were not always told that the rows are not clipped

**How it showed.** No warning came if the optimizer had only the dense layers, or if the pass was in `accumulate`.

**Cause.** Only an optimizer's own modules were checked, and only after a push by `backward()`.

**Fix.** Each pass notes the stand-in's gradient, and the next step of any optimizer warns if it has changed. That is still after the push. Without `attach`, `backward()` is the rows' step, and when it ends a loop that will clip cannot be told from one that will not. Holding every pass back would break the loops that have no optimizer.

**Cost.** None.

**Test.** `test_a_loop_without_attach_is_told_that_its_rows_are_not_clipped`, `test_accumulate_with_a_scaler_is_warned_only_of_clipping`.

**Attacked.** A changed rate drew no warning with `accumulate`: [556](0556-accumulate-and-a-changed-rate.md). That the warning follows the push is an open bug: [559](0559-open-rows-pushed-before-clipping.md).
