# 5123: A fork of a job without writers started at the wrong step

**Found by** the tester of the PyTorch connector (W107).

**How it showed.** After a `GradScaler` had skipped three of ten steps, the experiment began at 7.

**Cause.** `fork` counted the modules' pushes.

**Fix.** It raises, and asks for a `save`, if the steps and the backward passes since the last call differ. A loop without writers that skips step numbers altogether must still save first, since nothing can see that.

**Tests.** `test_a_fork_without_writers_does_not_guess_its_step_after_a_skipped_one`.
