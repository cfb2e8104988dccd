# 0772: A page with a crowd was counted as 1 MiB

**How it showed.** On a node of 8 GiB with 16 threads, a train token made a crowd of 20 MiB in each of 96 shards. Scans of them took 711 MiB, or 35 pages at once, where all buffers together have 1.8 GiB.
A crowd grows with the node faster than its buffers do, so as many full ones would pass the limit of a node of 64 GiB. That was reckoned, and not run.

**Cause.** [690](0690-crowds-by-the-node.md) relied on there being few such pages at once. But each thread makes them, and they wait for the one task that drops them.

**Fix.** A page of a scan or of changes counts with the shard's largest crowd, less the first MiB, so that ordinary tables count as before. While rows are frozen that figure does not fall, since a cut keeps deleted rows. The same scans now take 314 MiB.

**Cost.** Fewer pages of a shard with a large crowd are made at once, of any of its tables. The others are told `Busy`. The figure is as old as the last measure of the rows, which is about a tick.

**Test.** `a_page_is_counted_with_the_crowd_that_it_may_have`.

**Attacked.** By reading. The rule for frozen rows now has a test, `a_deleted_crowd_counts_for_as_long_as_rows_are_frozen`, and a thaw has the rows measured again. A crowd that is younger than the last measure is still
not counted. But read tokens now have only one page for each thread made at once ([868](0868-readers-ahead-at-the-rows.md)); a train token has no such bound.
