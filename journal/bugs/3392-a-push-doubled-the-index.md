# 3392: One push doubled an index

**Found by.** The tester of tables.

**How it showed.** A push of 9 million IDs took a node of 4 GiB with 104 million narrow rows from 2.5 to 4.6 GiB.

**Cause.** A new row was charged 40 bytes of index. All segments split within a few percent more rows, and there a row adds up to 460.

**Fix.** A push that has not been weighed is charged that worst case, but no more than the doubling of the whole index. Weighing counts the segments that would split. To count every index at its worst would have cost narrow rows up to 45% of their room.

**Test.** `test_reservations.py::test_a_push_that_doubles_the_index_is_charged_for_that`. It is the first case at a sixteenth of its size, with a bound on the rows in place of one on the process.

**Cost.** Nodes that are nearly full weigh pushes sooner.
