# 5145: An exit without `close` passed for a crash in mid-step

**Found by** the tester of the fixes to `Checkpoints`.

**How it showed.** With other writers' names, the next start took the rows back.

**Cause.** Only `Client.close` and the `with` block ended the last step.

**Fix.** The close at exit ends it too. A client that the garbage collector has taken can no longer push, so it is as if killed.

**Test.** `test_an_exit_without_a_close_ends_the_last_step`.
