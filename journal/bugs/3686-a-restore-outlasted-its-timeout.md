# 3686: A restore outlasted its timeout

**Found by** the tester of known limits. With `timeout=1` and a node that was paused in the last step, it took 5 s.

**Cause.** That step had 5 s at least, since being late seemed better than leaving the caller in doubt.

**Fix.** It has the caller's timeout, or the one second that every request gets. The error says that the tables may be in place, and the restore can be repeated.

**Test.** `test_restore_timeouts.py`.

**Cost.** With a timeout of under 5 s, an election in the last step ends in that error more often.
