# 0488: A node that kept dying while it loaded was never replaced

**How it showed.** On five idle nodes, one was killed whenever it had loaded 100 MiB, and started again. After 30 deaths its shards still had two replicas.

**Cause.** It was never silent for a grace period. And with no pushes it lacked no entry, so it did not count as lagging.

**Fix.** A replica also lags while it is out of its group or cannot write. Its slate is wiped only after 2 s of being level, since one shard may be back for a moment before the node dies again.

**Cost.** An idle node whose disk hangs now loses its replicas after the grace period, as a busy one does.

**Test.** `test_a_node_that_dies_whenever_it_loads_its_rows_is_replaced`, and `a_moment_in_the_group_is_not_catching_up`.

**Attacked.** By reading, and by running its test. Nothing was found.
