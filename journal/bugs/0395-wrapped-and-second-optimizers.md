# 0395: With `attach`, a wrapped or second optimizer pushed nothing

**How it showed.** Three steps left a row at 0 instead of -3, for TorchRec's `KeyedOptimizerWrapper` and for the first of two optimizers. A wrapper that clips pushed unclipped.

**Cause.** The held gradients were kept by the identity of the attached optimizer, and pushed by the first hook that fired for it.

**Fix.** They belong to the module, and live as a parameter's gradient does: until they are cleared. Any optimizer that has the stand-in pushes them, at the innermost step (`_wrappers.py`). That is the step of an optimizer that a wrapper keeps, or of the parent class that a subclass calls. Steps around or inside it push nothing more, nor do the later passes of a line search. `maximize` is followed. An optimizer whose steps PyTorch does not report is refused by `attach`.

**Cost.** The gradients stay in memory until `zero_grad()`. A loop that never clears them pushes their growing sum, as PyTorch would apply it. `test_a_step_with_a_closure_pushes` had counted on the opposite: it now clears them once, and also checks the sum. `test_a_prefetched_step_looks_for_distinct_ids_only_in_the_client` has gained a `zero_grad()`.

**Test.** `test_torchrecs_optimizers_can_be_attached`, `test_the_step_of_a_second_optimizer_pushes`, `test_any_optimizer_pushes_once_a_step`, `test_a_subclass_that_clips_in_its_step_clips_the_rows`.

**Attacked.** Subclasses, wrappers and hooks of many shapes were run. Several pushed unclipped or not at all: [550](0550-a-step-that-was-not-innermost.md), [551](0551-a-hook-that-clips-before-the-step.md), [554](0554-a-replaced-optimizer.md). `test_random_loops_train_as_torchrec_does` now compares with TorchRec's collection and optimizers. A second reader found both changed tests as strict as before.
