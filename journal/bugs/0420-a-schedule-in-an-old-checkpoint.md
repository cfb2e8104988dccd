# 0420: The schedule in a checkpoint of 0.2.0 would have counted twice

**How it showed.** By reading, with [415](0415-a-schedule-trusted-its-memory.md): such a checkpoint has the factor in the table's rate, and the resumed scheduler sends it again.

**Cause.** 0.2.0 wrote its schedule into the table's rate, over any `set_lr`, whenever the factor was not 1.

**Fix.** New checkpoints name their dense half `dense-v3-`. After `load` of an older one, a first step whose factor is not 1 sets the table back to the rate it was created with, and warns. With a factor of 1 the rate was the user's, and stays.

**Cost.** That one step needs the catalog, as `load` did just before. Outside `load`, two histories leave the same table: a user's `set_lr(x)`, and a schedule of 0.2.0 that reached `x`, since it made that very call.
So a rate in an upgraded cluster or a bare snapshot counts as the user's, and the changelog says to set it once.

**Test.** `test_the_schedule_in_an_old_checkpoint_counts_once`.

**Attacked.** A second `save` before a step, and a table that is first used late, were run and went wrong: [557](0557-an-old-checkpoint-saved-again.md). Several ranks were only read. What is left is an open bug: [560](0560-open-a-rate-that-an-old-schedule-left.md).

**Since.** [755](0755-a-rate-that-0-2-0-has-changed.md) replaces this fix and its tests.
