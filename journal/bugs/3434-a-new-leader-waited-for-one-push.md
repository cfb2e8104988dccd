# 3434: A new leader waited for only one push of each worker

**Found by** the second tester of the core.

**How it showed.** A worker sent two pushes again after an election. The rows of the second expired while it was on its way.

**Cause.** The leader stopped waiting once every session had had one entry.

**Fix.** It waits the whole 12 s, unless no session is older than its election and the shard is no child of a split.

**Test.** The story `a_row_outlives_the_backlog_of_a_client_that_has_found_the_new_leader`.

**Cost.** No row expires for 12 s after most elections.
