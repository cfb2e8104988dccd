# 3519: Ten seconds after SIGTERM, a gateway cut off calls that still had time

**Found by** the tester of leads.

**Cause.** The time for closing ignored `--timeout`.

**Fix.** A connection on which calls were admitted gets that long, and ten seconds for sending.

**Cost.** A health watch on such a connection delays the exit by as much.

**Test.** `test_sigterm_lets_a_call_finish`.
