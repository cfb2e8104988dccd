# 0551: A hook that clips before the step came after the push

**How it showed.** With `optimizer.register_step_pre_hook(clip)` the dense layers were clipped and the rows were not, with no warning.

**Cause.** PyTorch runs the hooks for all optimizers, ours among them, before an optimizer's own.

**Fix.** If any hook follows ours, the push becomes the last of that optimizer's own hooks.

**Cost.** Two more of PyTorch's private names.

**Test.** `test_a_hook_that_clips_before_the_step_clips_the_rows`; planted: `push-before-other-hooks`.

**Attacked.** By reading, and by running its tests again. Nothing was found.
