# 1041: A small follower's distance passed for slowness

**How it showed.** As [862](0862-open-a-smaller-node-further-away.md): under a load that fills the leader, a smaller follower stayed behind at a distance from which an equal one kept up.

**Cause.** [786](0786-waiting-for-a-follower-that-is-slow-too.md) waits for no follower whose rounds take half as long again as the majority's. That is right for a narrow link or a slow disk, where more room would not help.
But room is just what makes up for distance, and an equal follower has enough for two rounds. And three quarters of the leader's room counted as enough at any distance.

**Fix.** The least round trip of frames shows distance, and hardly a narrow link or a disk. What it exceeds the majority's by is excused, up to one round of the majority (`replica/grants/stopwatch.rs`).
Beyond half a turn of such distance, any room below the leader's counts as less. The follower's own bounds, and what it is sent at once, are unchanged.

**Tried.** In the simulator, three seeds each. The figures are the workers' entries in 10 s, of about 2,100, and a star says that the follower stayed behind in all three.

| round trip longer by | equal room | half: before, now, with no cap | an eighth: before, now, with no cap |
|---|---|---|---|
| 0 | 2,130 | 2,180, 2,180, 2,180 | 930, 930, 930 |
| 18 ms | 2,090 | 2,150\*, 1,300, 1,300 | 2,350\*, 510, 510 |
| 24 ms | 2,050, at times 300 entries behind | 2,220\*, 1,210, 1,210 | 2,260\*, 400, 400 |
| 40 ms | 2,070\* | 2,170\*, 2,170\*, 680 | 2,220\*, 2,220\*, 150 |

Without the cap, one far node would take nearly all of the workers' pace, which was [730](0730-a-smaller-and-slower-node.md).

**Cost.** Under a load that such a follower cannot follow, the workers now run at its pace, as the table shows, and the shard keeps its spare replica.

**What it does not cover.** From where an equal follower stays behind, a smaller one does too, and `status` says so. The two lines are close, but not the same: at 24 ms, where the equal one barely keeps up, one with a quarter of the room
stayed behind in one run of three. A real link whose queue never empties may look like distance, up to the cap. Real links were not tried.

**Test.** `a_follower_with_less_room_catches_up_from_further_away`, unchanged, and `a_follower_of_any_size_catches_up_from_where_an_equal_one_does`.
The cap has `a_follower_with_an_eighth_of_the_room_that_is_far_away_leaves_the_workers_half_their_pace`.

**Attacked.** On real links, a follower with 128 MiB beside nodes with 2 GiB got 40 or 150 Mbit/s, with queues of 20 or 200 ms. The workers pushed 240 to 300 MB/s, and 220 to 320 before the fix, so it did not set their pace.
Only in the first 5 s were they held to about 60 MB/s, with and without the fix. Eight mixes of a narrow link and distance in the simulator changed their pace by under 3%. A queue that other traffic keeps full was not tried.
