# 3700: A log that nobody read stopped the cluster

**Found by** the tester of leads.

**How it showed.** With all nodes' log pipes full, a drop stopped each leader in turn.

**Cause.** The thread that logged a line also wrote it.

**Fix.** A thread writes the log from a queue of 2,048 lines, and reports how many it had to drop. Whoever logs waits up to 20 ms for its line, unless the reader is already behind. A library's queue was not used, because it never waits, so a crash would lose the lines that explain it. A panic aborts the node after 5 s, even if its report blocks.

**Cost.** A stalled reader misses lines.

**Test.** `test_nodes_serve_while_nobody_reads_their_logs`, `each_line_is_written_in_order_or_counted_as_dropped`.
