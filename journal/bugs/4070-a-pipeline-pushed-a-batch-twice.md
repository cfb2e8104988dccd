# 4070: A pipeline pushed a batch twice

**Found by.** The tester of clients.

**How it showed.** A wrapping optimizer stepped the rows and then raised, and three batches moved a row four times. With plain Adam, 13 of 476 SIGINTs doubled a batch.

**Cause.** `progress` repeated `step()` after any error. Only `Held.stepping` prevented a second push, and the end of an inner step clears that. Nothing protected the dense layers.

**Fix.** A step counts as taken from its start. It is repeated only after an `Exception` that came before a wrapper's own code ran, and before any module's
optimizer got past its push, apart from those parts that a `CombinedOptimizer` leaves out. Otherwise `progress` refuses until `reset()` or a restore.
Leaving out only the push would still step the dense layers twice. An interrupt is never trusted, since it can come between a push and the note of it.

**Tests.** `test_a_pipeline_repeats_no_inner_step`, `test_an_interrupted_step_is_not_repeated`.

**Cost.** Ctrl-C in a step needs `reset()`, even if the step was only waiting for the servers.

**Not covered.** A part of a `CombinedOptimizer` that has only dense layers, and raises in the middle of its own update, is stepped again. That is from reading the code.
