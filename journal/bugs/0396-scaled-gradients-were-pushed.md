# 0396: Gradients were pushed with a `GradScaler`'s scale on them

**How it showed.** A row moved by -65,536 if the scaler was made after a first push, inside `accumulate(model)`, or after `gc.freeze()`.

**Cause.** Only a module's first push looked for a scaler, by searching the heap.

**Fix.** The first module wraps `GradScaler.scale` and `update` (`_scalers.py`). Every pass that ends between the two is refused, unless the module is attached or `accumulate` has that scaler. A hook on the scaled loss would be narrower, but misses a model in two stages, whose first gets its scaled gradient by hand.

**Cost.** A pass that is not scaled is refused too while any scaler of the process is between those calls. `test_a_loop_that_counts_on_step_is_warned` has lost its case of a warning after such a push, since the push no longer happens.

**Test.** `test_a_scaled_gradient_is_never_pushed`, `test_a_pass_that_is_scaled_through_its_gradient_is_refused`.

**Attacked.** Scalers in other threads and in code without rows were run: [555](0555-scalers-of-other-code.md). `fullgraph=True` refuses a scaler with or without our wrappers. The case that the changed test has lost is covered, more strictly, by `test_a_scaled_gradient_is_never_pushed[after a first push]`.
