# 0627: A follower with less room than its leader never caught up under load

**How it showed.** With half its leader's room for entries, a follower was at 6,925 of 13,397 after a minute. A node of 128 MiB beside two of 4 GiB copied its shards again and again.

**Cause.** The leader sized what it sent by its own room, and the follower dropped the rest. But even without drops, a follower's room bounds its pace, and the two large nodes took pushes faster than that.

**Fix.** A status says the sender's room, and the leader sends no more. While a follower with under three quarters of the leader's room is behind, the node counts as congested: it works and rests in turn,
the longer the less room that one has. As before, it stops waiting for one that does not gain. It does not begin for one whose own CPU or disk is slow.

**Tried.** The smaller window alone left the follower at 9,155 of 13,268. To bound the leader's own pipe by the smallest room too was not enough for the story, and did nothing for pushes that are larger than either.

**Cost.** Up to 5 bytes in a status. Under a load that its smallest node cannot follow, a cluster of unequal nodes now takes only what that node can, in bursts with pauses of up to 2 s.

**Test.** `a_follower_with_less_room_than_its_leader_catches_up_under_load`, now with a quarter and an eighth of the room too. The scenario `unequal-memory` broke in 3 runs of 3 before, and held in 5 of 5.

**Attacked.** In the simulator, with half and an eighth of the room, and a load that fills the leader. A smaller follower that is killed, paused, far away or very slow is not waited for beyond 15 s, and a wiped one finishes its copy under load.
One that is somewhat slow as well is waited for without end: with an eighth of the room and a narrow link, a slower disk or frequent pauses, the workers got under a fifth of their pace, where an equal node left them two thirds. See [730](0730-a-smaller-and-slower-node.md), and its fix in [786](0786-waiting-for-a-follower-that-is-slow-too.md).
One with room enough was waited for too: see [677](0677-waiting-for-a-follower-with-room-enough.md).
