# 0262: A worker of a daemon thread seemed to be ending

**How it showed.** In a process that a daemon thread had forked, as a `Pool` does to replace a worker, `_ending.has_begun()` was true
from the start. So a push in the background would be given up at its timeout, aloud, and not wait out the outage.

**Cause.** The main thread of such a child is a daemon, and daemons were not counted.

**Fix.** The main thread counts for as long as it lives.

**Tests.** `test_a_worker_that_a_daemon_thread_has_forked_is_not_taken_to_be_ending`.

**Cost.** Nothing.

**Attacked.** A second reader read it and ran its test on a busy machine, and found nothing.
