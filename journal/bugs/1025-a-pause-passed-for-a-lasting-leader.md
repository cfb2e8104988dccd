# 1025: A pause passed for a lasting leader

**How it showed.** In a story about the suspicion in [916](0916-an-old-map-called-a-drained-node-back.md). The catalog's leader is cut off and paused, and misses a drain. It wakes beside the drained, empty node, and is paused again for 2 s. The node joined the old cluster.
The earlier stories paused the leader without cutting it off, so it read of its successor as it woke, and never called as a leader.

**Cause.** The node believed a leader that had called for 2 s by the node's own clock. But a deposed leader steps down after so many of its own ticks, and a pause has none.

**Fix.** The round in every frame counts its sender's ticks, and the 2 s are measured in those. No pause of either node, and no delay on the way, adds to them.

**Cost.** An empty node joins later if the leader's ticks come late.

**Test.** `two_calls_of_a_deposed_leader_with_a_pause_between_them_call_nobody_back`. The planted bug is `pause-passes-for-a-reign`.

**Tried first:** a count of ticks in the call itself, which the rounds make needless. Its few bytes shifted the timing of `two_choked_nodes_of_three_do_not_pass_the_lead_to_and_fro`, which then saw 14 elections in a minute where 12 are allowed.
That story is near its limit for a reason that is not mended: two nodes with narrow uplinks pass a shard between them several times before the third gets it.

**Attacked.** The planted bug, applied by hand to the final version, is caught by its story. The to-and-fro is real: see [1195](1195-open-two-choked-nodes-pass-a-shard-between-them.md).
