# 3160: A load replaced rows before the optimizer refused

**Found by.** The tester of the PyTorch layer.

**How it showed.** With a layer frozen since the save, `load` took a row from -101 back to -1, and then raised.

**Cause.** The trial of the dense half left out each object's `load_state_dict`, which has checks of its own.

**Fix.** The dense half is really loaded first, and taken back from a copy if anything fails. The rows come last. Comparing the optimizer's groups in the trial was rejected, since any object may refuse a state.

**Cost.** A copy of each rank's dense state in host memory during a load.

**Test.** `test_a_load_that_fails_late_changes_nothing`.
