# 6201: A link that drops large packets all but stopped a worker (H109, K33)

**Found by** the promise check's `gray-worker`, in [4970](../reviews/4970-the-promise-check-of-0.5.0.md), and again by the tester of the known issues.

**How it showed.** With packets of over 1,000 bytes dropped on the way to the leader, 7 to 14 of 300 pushes were saved in 30 s. With the same link wholly dead, the worker trained on.

**Cause.** The connection died after 4 s, but the next one passed its handshake and a probe at once. That ended the failure, so the worker sent its rows that way again.

**Fix.** A connection that replaces one that broke begins with an echo of 10 kB each way. A connection keeps its order, so no probe is answered until the echo has passed.
To the client's core the link is then simply dead, and its rules for detours are unchanged. The echo is left out after a refused connection, as when a node restarts, and if a shard has no other replica in reach. Without that exception, a wrong MTU at the worker itself would stop its small requests too.

**Not chosen.** The patch of 4970 sent a whole window on a detour, which only halved the waits. A new state in the core for "small packets only" would have needed rules of its own for pulls, pushes and calls.

**Tests.** `tests/faults/test_lost_large_packets.py`, which now counts copies and not a rate, and `gray-worker`, which is no longer excused.

**Cost.** 20 kB for each such connection. The worker still needs 4 s to find that its first connection is dead. Nodes of 0.5.0 get no echo.
