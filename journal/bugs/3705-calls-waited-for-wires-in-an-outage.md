# 3705: Each call after a pause waited 2 s in an outage

**Found by** the tester of limits, in the fix of 3365.

**How it showed.** While no node answered, `prefetch` and `push` for a table with a coarse wire took 2 s.

**Cause.** The client asked for the wires again after each pause, though the last question had not been answered.

**Fix.** A question that gets no answer stays open in the background, so the client hears of an `alter` as soon as the catalog is back. Until then no call waits for it.

**Cost.** The first call after a pause still waits, since the alternative is to round for a former wire.

**Test.** `test_calls_that_need_not_wait_do_not_wait_for_a_silent_cluster`.
