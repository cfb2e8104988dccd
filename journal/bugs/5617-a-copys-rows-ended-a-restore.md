# 5617: A node that copied a shard gave up a restore needlessly

**Found by** the story `status_says_that_a_copy_lacks_memory_though_the_rows_are_those_of_a_restore`, after [5314](5314-a-restore-under-new-names-kept-its-memory.md).

**How it showed.** A rebuilt node reached its limit during a copy, and ended a restore that replaced no table.

**Cause.** The node summed the other tables' rows over all its replicas, and took any growth of that sum for training's. A copy's rows grow it too.

**Fix.** Growth is counted for each replica, and only while it is whole.

**Test.** The same story.

**Still open.** A node that restarted at its limit also gave up a restore that replaced no table, though no other table grew. I suspect that a replica is whole before its rows are measured, and have not proved it.
