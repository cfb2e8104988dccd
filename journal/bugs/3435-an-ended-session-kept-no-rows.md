# 3435: A push whose session had ended kept no rows alive

**Found by** the second tester of the core.

**How it showed.** A worker's session was evicted. Its next push ended in doubt, and its row expired 13 s later, with a lifetime of 20 s.

**Cause.** Such a push was logged without its IDs.

**Fix.** It is logged like a refusal, which keeps its rows. At level 2, so does a push whose session ends while it is in the log.

**Test.** The story `a_row_outlives_the_pushes_of_a_session_that_has_ended`.

**Cost.** The log holds those IDs.
