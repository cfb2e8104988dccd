# 0416: A scheduler undid a `set_lr`

**How it showed.** A table made with 1.0 was set to 0.01. A scheduler halved the dense rate, and the rows' rate became 0.5.

**Cause.** One number held both the user's rate and the schedule's factor.

**Fix.** [415](0415-a-schedule-trusted-its-memory.md) keeps them apart.

**Cost.** None beyond that.

**Test.** `test_a_scheduler_changes_the_rate_that_was_set_by_its_factor`.

**Attacked.** By reading only. Nothing came of it.
