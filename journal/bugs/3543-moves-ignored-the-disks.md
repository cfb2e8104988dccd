# 3543: Moves ignored the disks

**Found by** the tester of the core. The second one showed that in memory mode no node could stop afterwards.

**How it showed.** Draining nine of twelve nodes succeeded, and no checkpoint fitted on the rest, so all pushes waited.

**Cause.** The planner weighed memory alone.

**Fix.** The planner counts what is coming to each node against the room that its disk has announced, for drains, repairs, rebalancing and splits alike. A repair may still use a node that it leaves no fuller than the shard's other nodes, since a missing replica is worse.

**Tests.** `test_a_drain_onto_disks_that_hold_each_shard_but_not_all_is_refused`.

The story `a_move_waits_for_room_for_a_checkpoint_and_says_so` drained onto a disk that was known to be full, which is now refused. It drains before that is known.

The first fix planned every move for a quarter of the disk. The tester of limits showed that pushes fill more than that, so a full node could not be replaced by its like. A move that is needed may now fill a third.

The new test timed out in several of its first 20 runs. Its drain came before the nodes had announced the load, so it was accepted, moved one shard, and rightly waited. The test now lets six announcements pass.
