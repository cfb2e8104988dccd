# 3710: A young client failed when a former node's address was reused

**Found by** the developer who looked for tests that race with that check.

**How it showed.** If a drained node joined another cluster in a client's first minute, all of that client's calls could fail.

**Cause.** Each client compares its addresses' clusters at a random time in that minute, even those of nodes that have already answered it.

**Fix.** A member that has answered is not asked again.

**Test.** `test_restores_clones_and_forks_follow_a_cluster_whose_first_address_is_anothers`.
