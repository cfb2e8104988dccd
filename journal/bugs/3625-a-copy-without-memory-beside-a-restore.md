# 3625: `status` did not say that a copy lacked memory

**Found by** reading, in bug 1044.

**How it showed.** A node with too little memory copied a shard whose rows were those of an unfinished restore. The copy stood still, and `status` said to wait.

**Cause.** Such rows do not count towards the node's limit, since they give way to pushes. They do take the room that the next piece needs.

**Fix.** A node also reports that it is at its memory limit if it holds that much, and a copy has no room for a piece.

**Cost.** None.

**Test.** The story `status_says_that_a_copy_lacks_memory_though_the_rows_are_those_of_a_restore`.
