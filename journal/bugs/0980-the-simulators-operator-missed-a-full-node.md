# 0980: The simulator's operator missed a node without room

**How it showed.** Seed 875 failed with "the cluster never heals enough for a restart". In memory mode, one voter of a shard had no room to finish its copy, and then the leader died. The third voter had
every saved push. Such a shard waits until the small node is given more memory, and the simulator's operator never gave it any.

**Cause.** It was in the simulator. Its operator raises a limit by an orderly stop only for a node that says it is out of memory ([638](0638-seeds-that-lack-room.md)). This seed has no overdraft, pieces of 8 KiB and
a limit of 11 KiB, so the copy stood still while the node was below its limit, and said nothing. A real node has pieces of 1 MiB and an overdraft of at least 8 MiB. It is over its limit before a piece fails to fit.

**Fix.** The operator also raises the limit of a node that cannot hold another piece of a voter's copy, while that shard has no leader. The faults, the deadlines and the checks are the same, and so is the system.

**Cost.** The simulator no longer fails a shard that waits for memory in that way. A copy that stands still with room, or beside a leader, gets no more help than before.

**Test.** That seed. The story `a_shard_whose_majority_needs_a_copy_without_room_returns_when_the_limit_is_raised` has the same history with an overdraft that holds a piece: the node says that it is out of memory,
and the shard returns with every push. `a_node_without_room_for_a_piece_of_a_copy_is_over_its_limit` keeps real nodes to those proportions. Both pass without the fix, since the system was right.

**Attacked.** The test was wrong. Without the change the seed fails with one whole voter, one partial copy and no leader, and with it the seed passes. By reading, the bound is that of `Memory::has_room`,
so a copy that stands still with room gets no help. The operator does step in a little more often, also if the leader is missing only for an election. No fault, deadline or check is eased.
