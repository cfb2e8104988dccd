# 6309: An `_exit` that was imported before the client connected lost pushes (K10)

**Found by** the author of [decision 4381](../decisions/4381-an-ordinary-end-loses-no-push.md).

**How it showed.** After `from os import _exit`, `_exit(0)` dropped the unanswered pushes with exit code 0.

**Cause.** Only the name in `os` was replaced.

**Fix.** The first connection replaces it in every module's globals. An `_exit` from C runs no code of ours, so only pushes that wait could cover it, at 20 ms in place of 0.3 ms each. The other half of K10, a `ProcessPoolExecutor`, was fixed earlier.

**Test.** The first case of `test_an_exit_beside_another_waits_for_the_pushes`.

**Cost.** One pass over the modules' globals in each process.
