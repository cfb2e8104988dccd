# 6308: A call of an actor returned although its thread's pushes were not saved

**Found by** the reviewer of [5821](5821-an-actors-call-returned-without-its-pushes.md).

**How it showed.** A call handed its work to a pool's thread, whose push was refused. The call returned, and nobody was told.

**Cause.** While any thread that the actor had started was alive, calls left all outages and its failures to it. An idle thread never asks.

**Fix.** Every call flushes. If that fails, it is left to other threads only if all pushes since the last good flush were theirs, and each comes back to the client afterwards. A thread that has ended or is idle in a pool fails the call at once, and any other after 30 s. So time decides only whether an error is needless, and never whether a loss is silent.

**Test.** `test_a_call_fails_if_its_push_is_not_saved`.

**Cost.** A call that polls a trainer can fail if a push fails while that trainer computes for over 30 s.
