# 0786: A leader waited for a small follower that was slow as well

**How it showed.** As [730](0730-a-smaller-and-slower-node.md): with an eighth of the room and a narrow link, a follower left the workers 231 entries of their usual 2,113.

**Cause.** [627](0627-a-follower-with-less-room.md) put all of a small follower's lag down to its room, unless its own work waited for over 75 ms.

**Fix.** The leader times how long each follower takes to confirm an append, and how long the majority takes for an entry (`replica/grants/stopwatch.rs`). A follower that takes half as long again, though it is sent less, is slow,
and its room is no longer a reason to wait. In the story that is 35 ms against 16, and 15 ms for one that is only small. The verdict ends by itself within seconds of its cause.

**Tried.** The round trips of frames. Statuses overtake entries, so those showed only 2 ms of a narrow link's 20.

**Cost.** A small node that is also slow now stays behind while the load fills its leader, as a slow node of any size does. One that is slower by less than half still sets the pace.
Only a leader has these times, so a follower that serves a copy to such a node still slows the shards that it leads, for as long as that copy gains.

**Test.** `a_slow_follower_with_an_eighth_of_the_room_leaves_the_workers_half_their_pace`, and the same with a slower disk. Its faults, times and bound are unchanged, but it could not pass as it was: a follower that is not waited for ends
8,000 entries behind, and takes one a turn, which outlasts the final healing. So the story now mends the link itself, and requires that the follower catches up within three minutes.

**Attacked.** In the simulator, with and without the fix, with half and an eighth of the room. Uneven disks of 2 to 30 ms on all nodes, a disk that is 12 ms slower than the others, a round trip that is 6 ms longer, lost packets and memory mode
all left the follower catching up within 20 s. One such case is now `a_follower_with_less_room_catches_up_among_slow_and_uneven_disks`. Real disks were not tried. With a round trip that is 12 ms longer it can stay behind: see [862](0862-open-a-smaller-node-further-away.md).
The changed story is sound. Its bound on the workers' pace is untouched, and the longer healing follows from not waiting: 8,000 entries at one in 15 ms take two minutes.
