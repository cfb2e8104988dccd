# 0441: A node that returned empty to a full cluster was never filled

**How it showed.** With steps of 150,000 new IDs until one was refused, a wiped node copied two shards of four, and stopped.

**Cause.** A copy could go a quarter of the slack beyond the rows' limit, and nothing held pushes to that.

**Fix.** Pushes are held to it now ([440](0440-new-rows-were-counted-too-late.md)). A copy that takes a node's own place back may go half as far again, or until the process is full.

**Cost.** None.

**Test.** `test_a_node_that_returns_empty_takes_back_the_rows_that_pushes_brought_it_to`.

**Attacked.** By seeds with a small overdraft, and by running its test again. Nothing came of it.
