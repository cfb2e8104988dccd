# 5230: A failed resume of Lightning replaced its checkpoint with untrained layers

**Found by** the tester of the trainers' fixes.

**How it showed.** With `OnExceptionCheckpoint`, a restart that raised in `on_fit_start` left a file with the initial dense layers beside the trained rows. The next start resumed from it without an error. 0.5.0 kept both.

**Cause.** The fix of [5214](5214-the-rows-went-back-before-a-failed-load.md) puts the initial layers back on an exception, and the callbacks that save run after it. A failure before the load, or in a forked rank, had the same effect in 0.5.0 too.

**Fix.** The plugin notes when this process has got past its restore. Before then, an exception skips the callbacks that save. Any other save raises, unless an earlier run had paired the module with the rows. Raising inside those callbacks would hide the first error and skip Lightning's teardown. Skipping only the write would let `ModelCheckpoint` link to a missing file and delete the old one.

**Test.** `test_a_trainer_that_fails_to_start_saves_nothing` in `tests/pytorch/test_lightning_checkpoints.py`.
