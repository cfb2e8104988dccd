# 0861: A burst of parts that needed no offers waited in the node's memory

**How it showed.** 3,000 workers each pushed two steps at once, with parts of 60 KB, to a node of 256 MiB. It reached its limit and refused pushes. Without [787](0787-a-burst-of-larger-parts.md) its peak was 133 MiB.

**Cause.** A request of under 64 KiB was read first, and then waited for room before the driver. Tokens have a quota for those over 16 KiB, but the secret has none, and nor has a cluster without one.
So each connection held one. Until 787 such parts were offered, and few came at once.

**Fix.** These requests are read in turns, as large ones are, but have 16 turns of their own for each thread (`node/intake.rs`). So they still pass the large ones, and a slow sender holds no turn. The peak is now 131 MiB.
With parts of 25 KB it fell from 231 to 125.

**Tried.** A standing grant of at most 16 KiB gave the same peak. But it would undo 787 for these parts, and does nothing about pulls of that size.

**Cost.** One more semaphore for each such request. Its time was not measured. What has arrived of a request that is not whole yet is still held, as for large ones.

**Test.** `test_a_burst_of_parts_that_need_no_offers_stays_in_the_sockets`.

**Attacked.** With these turns taken away, the test fails as the node refuses a push at its limit. By reading only: a sender that stalls holds no turn, and no token can take one.
