# 3486: A retry on one rank hung the job

**Found by.** The tester of the clients.

**How it showed.** One rank called `progress` again after an outage, and all waited until the group's timeout.

**Cause.** The retry ran a collective a second time: the broadcast of the buffers, or the exchange for clipping.

**Fix.** The pipeline skips the broadcast after a forward pass that has raised. After a step that has raised, clipping uses the norm that it had.

**Cost.** A second clip rounds again, so that rank's dense step may differ in its last digits.

**Test.** `test_one_rank_can_repeat_progress`.
