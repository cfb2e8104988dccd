# 1025: A pause passed for a lasting leader

**How it showed.** In a story about the suspicion in [916](916-an-old-map-called-a-drained-node-back.md). The catalog's leader is cut off and paused, and misses a drain. It wakes beside the drained, empty node, and is paused again for 2 s. The node joined the old cluster.
The earlier stories paused the leader without cutting it off, so it read of its successor as it woke, and never called as a leader.

**Cause.** The node believed a leader that had called for 2 s by the node's own clock. But a deposed leader steps down after so many of its own ticks, and a pause has none.

**Fix.** A call carries its sender's count of ticks, and the 2 s are measured in those. No pause of either node, and no delay on the way, adds to them.

**Cost.** A few bytes in the answer to an announcement. An empty node joins later if the leader's ticks come late.

**Test.** `two_calls_of_a_deposed_leader_with_a_pause_between_them_call_nobody_back`. The planted bug is `pause-passes-for-a-reign`.
