# 5507: A signal's handler hung on the prefetch that it had interrupted

**Found by** the tester of plain use (H136).

**How it showed.** A loop waited in `handle.result()`, and its handler for SIGTERM did the same. The handler never returned.

**Cause.** Whoever asked first drove the pull, under a lock. If that was the interrupted wait, nothing polled it while the handler ran.

**Fix.** Only its task drives a prefetch, and callers wait for its result. A plain `pull` has no handle, so its caller still drives it, with no hop between threads.

**Test.** `test_a_signals_handler_can_wait_for_the_prefetch_that_it_has_interrupted`.
