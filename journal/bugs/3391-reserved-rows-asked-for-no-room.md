# 3391: A node took reserved rows that it could not hold

**Found by.** The tester of tables.

**How it showed.** A node returned with 96 MiB beside a table that reserved 120. Training took it to 118.

**Cause.** Rows of a table with `max_rows` counted as no growth, for the leader and for each replica alike.

**Fix.** A replica asks for room for every entry, and compares that with what it holds rather than with what is reserved. Without room it stays behind. Leaders still refuse no such push.

**Test.** `test_reservations.py::test_a_node_that_returns_with_less_memory_stays_within_it`.

**Cost.** A nearly full node looks up the IDs of such pushes before it applies them.
