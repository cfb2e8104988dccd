# 3496: A whole model was taken for a part

**Found by.** The tester of the PyTorch layer's fixes.

**How it showed.** `load` refused a whole model if the checkpoint also had a keyed optimizer or a random state.

**Cause.** Any missing tensor counted as a missing module, and an optimizer was known only by its `param_groups`.

**Fix.** Only a missing stand-in narrows the modules. A keyed optimizer is known by the parameters' names in its state.

**Cost.** A load that leaves out another tensor, such as a random state, still needs `tables=` for a table without a module.

**Test.** `test_a_whole_model_is_not_taken_for_a_part`.
