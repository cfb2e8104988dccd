# 4072: A writer could not go on after half a step

**Found by.** The tester of clients.

**How it showed.** A wrapping optimizer raised between two modules of a table. After `load`, the next `backward()` raised an error about SAM, and without `resume`, `TableRestored` followed.

**Cause.** The failed step was still watched, and the write of `load` counted as its move. Only `resume` dropped the half that had been held back.

**Fix.** A wrapper's step is no longer watched once it has raised. The half is also dropped if all of its tables have been restored.

**Tests.** `test_a_writer_can_roll_back_after_half_a_step`.

**Still open.** Skipping that batch by a push with no IDs does not drop the half, so a later call raises `ValueError`, and then `PushError`. There was no time for it:
the half can span several tables, of which the loop may skip only some. `test_a_writer_can_skip_a_batch_after_half_a_step` is expected to fail.
