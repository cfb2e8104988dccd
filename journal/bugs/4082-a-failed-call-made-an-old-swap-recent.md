# 4082: A failed call made an old swap recent

**Found** by the tester of the operator's tools. 65 s after a swap had timed out, a new one failed in an outage. Its repeat returned without swapping.

**Cause.** The failed call put the old record back with the present time.

**Fix.** A record that has once been too old stays so.

**Test.** `a_late_call_that_fails_does_not_make_an_old_swap_recent`.
