# 0730: A node that is both smaller and somewhat slow can hold workers under a fifth of their pace

**How it showed.** In the simulator, under a load that fills the leader. A follower with an eighth of the room and a narrow link left the workers 231 entries of their usual 2,113. With the leader's room it left them two thirds or more.

**Cause.** Since [627](0627-a-follower-with-less-room.md) a leader waits for a follower with less room for as long as that gains. It cannot tell how much of the lag is for want of room, and how much for the link.

**Fix.** None: it is open. [677](0677-waiting-for-a-follower-with-room-enough.md) ended the wait only for a follower with room enough. Not to wait at all would bring 627 back. Nothing else has been tried.

**Test.** `a_slow_follower_with_an_eighth_of_the_room_leaves_the_workers_half_their_pace` is expected to fail. It passes if the follower keeps its room.

**Since mended.** See [786](0786-waiting-for-a-follower-that-is-slow-too.md).
