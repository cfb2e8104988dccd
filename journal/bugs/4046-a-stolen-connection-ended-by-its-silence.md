# 4046: A test's stolen connection ended by its silence

**Found by** a developer, who ran the suite at a load of about 180 on 32 cores.

**How it showed.** A connection that had proved the old secret was closed before that secret was withdrawn.

**Cause.** It claimed to be a peer and sent nothing, so the node dropped it after 10 s. A wait of 14 s repeats that on a quiet machine. For the same reason, the test's later check that it ends could not fail.

**Fix.** The test sends pulses on it, so only the withdrawal can end it.

**Test.** `test_a_secret_is_replaced_under_load_and_never_shown`, which now passes with that wait.
