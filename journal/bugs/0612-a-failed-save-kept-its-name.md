# 0612: A PyTorch save that had failed could not be repeated under its name

**How it showed.** The dense half failed, and the rows were published all the same. `load` refused the folder as unfinished, and `save` as finished.

**Cause.** The two halves were written side by side. A job that was killed between its ranks' parts left such a folder too.

**Fix.** The dense half is written and sealed before the cut. If an earlier attempt has claimed the folder and has not finished, `save` goes into the subfolder `again`, and `load` takes the last attempt that is finished.
To clear the folder would be simpler, but the earlier attempt may only be slow, and may be reporting success just then.

**Cost.** The rows' writing no longer overlaps that of the dense half. The files of a killed attempt stay.

**Test.** `test_a_save_that_failed_can_be_repeated`, `test_a_save_is_repeated_beside_the_parts_of_a_job_that_was_killed`.

**Attacked.** Run with ranks that lose each other, and with an attempt cleared away: [662](0662-a-finished-save-lost-its-dense-half.md), [663](0663-a-cleared-attempt-hid-the-next.md).

**Reverted.** With the rows published after a failed dense half, and without the subfolder, both tests fail.
