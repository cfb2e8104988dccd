# 0862: Open at first: a node that is both smaller and further away can stay behind under heavy load

**How it showed.** In the simulator, under a load that fills the leader, with a follower whose round trip is 12 ms longer than the other's. With half or an eighth of the room it stayed behind in one run of three, once at 8,356 of 13,293 after a minute.
Without [786](0786-waiting-for-a-follower-that-is-slow-too.md) it caught up in all three, and so did one with the leader's room. With three quarters of the room, one run stayed behind with or without 786.
`status` says that the shard is catching up on that node, and to take no other down.

**Cause.** A follower's pace is its room divided by the time of a round. 786 does not wait for one whose rounds are long, whatever makes them so.

**Fix.** None. The follower's pace is below the load, so either it stays behind or the workers are slowed to that pace, which was [730](0730-a-smaller-and-slower-node.md). Another threshold would only move the line. None was tried.

**Test.** `a_follower_with_less_room_catches_up_from_further_away` is expected to fail.

**Since mended.** See [1041](1041-distance-passed-for-slowness.md).
