# 3644: Old delays excused a slow leader for good

**Found by** the simulator, as the rest of [1028](1028-open-old-peaks-excuse-a-slowed-leader.md). Both followers' disks hung for 3 s while the leader's uplink narrowed. After 100 s it still led on four seeds of four, and pushes took 3 to 4 s.

**Cause.** A node kept its worst delay for as long as any leader near it was held up, since under overload idle followers look better than they are. A slow leader thus kept its own excuse alive.

**Fix.** Such a delay fades after two minutes in any case, and after 30 s if it was the disk's. Letting the disk's fade at once failed: a leader with a slow CPU was then voted out before the catalog had relieved it, and came back after 30 s.

A node that is voted out again soon after it was forgiven is now remembered for twice as long, up to two minutes. It used to be tried every 30 s.

**Cost.** An overloaded shard may try another leader in vain every two minutes. A node that was slow for long gets its shards back up to two minutes after it is well.

**Left.** A mildly slow node can remain a leader. Of 80 runs with a CPU slowed 40 or 60 times, it still led after a second in 19, and their slowest push took 343 ms.
The story of that open bug wants it gone within a second, but in two traced runs its delay in that second was only 1 to 3 ms. No margin tells that from a sound node, so none was changed.

**Stories that were thought to pass by their seeds.** The 58 stories of `delays.rs`, `heirs.rs`, `impasses.rs` and `slow_leaders.rs` that take a seed were told with 24 further ones, before this change.
One run failed, that of `pushes_that_outlast_the_patience_of_any_leader_are_saved_after_a_few_elections` with seed 26.

**Tests.** The two stories `a_shard_leaves_a_leader_with_a_narrow_uplink_though_...`, and `a_node_that_keeps_being_voted_out_is_tried_ever_more_rarely`.
