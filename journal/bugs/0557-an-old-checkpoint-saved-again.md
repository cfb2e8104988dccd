# 0557: The schedule in an old checkpoint still counted twice, or a user's rate was undone

**How it showed.** A checkpoint of 0.2.0 was loaded and saved again before a step. From the new one the rows moved at half their rate, for good. And a worker that first used a table many steps after `load` set the user's own rate back.

**Cause.** Every new checkpoint said that it had no schedule in its rates. [420](0420-a-schedule-in-an-old-checkpoint.md) judged a table by the factor of this worker's first push to it.

**Fix.** While every rank has a table with a rate that no step has judged, `save` marks the checkpoint as an old one. The first step judges all of its modules' tables, whether or not it has gradients for them. It also warns if it keeps such a rate.

**Cost.** Such a `save` opens those tables once more.

**Test.** `test_an_old_checkpoint_that_is_saved_again_counts_its_schedule_once`, `test_the_first_step_judges_an_old_rate_though_it_does_not_use_the_table`.

**Attacked.** By reading, and by running its tests again. Nothing was found.

**Since.** [755](0755-a-rate-that-0-2-0-has-changed.md) replaces this fix and its tests.
