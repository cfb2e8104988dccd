# 0502: One burst left a node with 3,000 workers behind

**How it showed.** A node with one thread and 48 shards had 1.5 times the CPU that 3,000 workers took. After a burst of four steps each, its backlog grew from 378 to 592 MB in a minute. It saved about 400 parts a second, where 6,500 came.

**Cause.** There were two, and each kept itself going.

1. The rows' tasks waited behind thousands of connections. So the leaders' inboxes stayed full, and the time went into pushes that were told `Busy`.
2. Once some parts had to be offered, the offers counted as a backlog, and shrank everybody's standing grant below one part. Each part then cost four packets of its own, where 48 had shared two.

**Fix.** Smaller requests are let in by their bytes, 256 KiB a thread for each pass over the ready tasks, and all that a connection has buffered goes in together (`node/intake.rs`). With that alone the backlog fell
to 160 MB, and stayed there. So a standing grant is also at least 4 KiB, or an eighth of the room for unasked pushes if that is less, while no pushes pile up before the log. Running the rows ahead of all connections was rejected, since a rebuild would then starve pulls.

**Cost.** A semaphore for each read of a socket, whose time was not measured. Where the log is the limit and inboxes are small, some small pushes get `Busy` that would have been offered. The fleet of 256 machines, where this was first seen, has not run again.

**Test.** `test_a_node_gains_on_a_burst_of_three_thousand_workers`, and `small_pushes_need_no_offers_among_thousands_until_they_pile_up`.

The first was replaced. It passed with half of the fix, since it only compared two backlogs, and would have failed a node that caught up within 20 s. And on a busy machine its throttle gave the node a third of its share, while the load kept to the
wall clock. Now the load keeps to the node's CPU time, with the same margin of 1.5, and the backlog must be gone by the time that this margin pays for the burst.

**Attacked.** The new test has the old one's load, burst and margin, and asks more: the backlog must go, not just shrink. It passed three times of three on a machine that was overloaded four times or more,
in 2 to 8 minutes. Larger parts and hundreds of shards were [mended later](0787-a-burst-of-larger-parts.md).

That test was [replaced again](0860-tests-of-crowds-compared-times.md), by one that counts.
