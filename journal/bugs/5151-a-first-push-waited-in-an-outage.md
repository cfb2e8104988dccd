# 5151: A writer's first push waited in an outage

**Found by** an existing fault test.

**How it showed.** A step raised one push earlier than `max_unacknowledged` allows.

**Cause.** The first push asked every shard whether the writer had merged before.

**Fix.** A writer's module asks when it is made, for two seconds at most. Only if that fails, or the table was restored since, does the push ask.

**Test.** `test_a_declared_step_that_raises_in_an_outage_can_be_repeated`, unchanged.
