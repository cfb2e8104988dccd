# 3515: Calls that waited for a dead shard kept out those for sound ones

**Found by** the tester of leads. Eight calls of the largest size were enough.

**Cause.** They kept their room for as long as they waited.

**Fix.** A waiting call gives way to a newcomer if it has waited for 100 ms, or is over twice as large. The oldest are exempt up to half of the room, or in an overload no call would ever finish. A reserve for sound shards would have needed to know which those are, before the first call has failed.

**Cost.** In a full gateway, a call can get `UNAVAILABLE` before its deadline.

**Test.** `test_calls_that_wait_for_a_dead_shard_leave_room_for_the_others`, and those in `room.rs`.
