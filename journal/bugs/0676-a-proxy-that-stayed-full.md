# 0676: The kernel hung up on a push that kept a proxy full

**How it showed.** A push of 1.2 MiB through a proxy at 30 KB/s was sent 14 times in 90 s, and never saved. [498](0498-a-push-that-drained-slowly.md) had mended it for a faster one.

**Cause.** The kernel's deadline of 4 s for unconfirmed bytes also ends a connection whose far end confirms everything, but has no room for that long. A worker with a token that waited for its role's room lost its place in the same way.

**Fix.** Once the client sees that the far end has no room, it lifts that deadline until its bytes have left. Meanwhile it hangs up if nothing arrives for 10 s, not even a pulse.

**Cost.** One system call for each connection every 2 s. A node that is paused or cut off in that state is given up after about 12 s, not 4. Nodes keep the kernel's deadline of 5 s, towards each other and towards clients.

**Test.** `test_a_push_that_keeps_a_slow_proxy_full_is_acknowledged`.

**Attacked,** with real processes. A proxy stopped reading in the middle of a push of 10 MiB and still passed the node's pulses on, so the client saw no silence. The node hung up, and the push was saved after 12 s. A push of 12 MiB to a paused leader was saved by the next one within a second. It held.
