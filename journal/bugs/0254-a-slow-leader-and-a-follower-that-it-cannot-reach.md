# 0254: A slow leader stayed while one follower was cut off from it

**How it showed.** In the runs of [250](../decisions/0250-a-minority-that-keeps-its-faults.md), a leader's syncs took half a second, and it had lost its link to one follower. The shard saved two entries a second in place of seventy, for good,
although the two followers were sound and reached each other.

**Cause.** The leader got something done, so [170](../decisions/0170-a-leader-with-a-full-log.md) did not apply. Voting it out took both followers, and the one that did not hear it had nobody to complain of.

**Fix.** A status says whether its sender has no leader and could vote. A complaint says how many such voters its sender hears, and they count towards its majority.

**What failed.** At first a follower that heard nobody counted too. The leader was then voted out once a second, and elected again. Now it must hear a majority.

**Tests.** The stories `a_slow_leader_is_voted_out_though_a_follower_is_cut_off_from_it` and `a_slow_leader_that_its_only_follower_cannot_replace_is_not_voted_out`.

**Cost.** The protocol changed, by a byte in each status and complaint.
