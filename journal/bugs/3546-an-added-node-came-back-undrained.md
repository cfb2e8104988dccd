# 3546: An added node came back undrained

**Found by** the operator's case of drained nodes, when all cases were run again. It had passed before.

**How it showed.** Three nodes were added, drained and paused. They came back active and took shards, which went with their folders.

**Cause.** A node says whether it has been a member, so that the catalog can tell it from a new one at its address. It noted that only from whole maps, but a node that joins can learn of it from a delta.

**Fix.** It notes that at every change of its map.

**Test.** `a_node_that_was_added_and_never_restarted_stays_drained_through_a_pause`.
