# 0432: Two leaders were voted out in turn, for a follower that could not be elected

**How it showed.** The longer `init` of [429](0429-a-second-init.md) changed every simulated run, and `pushes_that_outlast_the_patience_of_any_leader_are_saved_after_a_few_elections` failed. With 6 of 24 seeds no push was ever saved.

**Cause.** On narrow links one follower had been left behind. It had no work, so it looked quick, and both followers took it for a better leader. It could win no election. So the other two took turns, each replacing the entry that was on its way.

**Fix.** A replica that has no entry of the present term, and knows another to be ahead, does not count itself as a quick heir. Without its complaint there is no majority. All 24 seeds pass.

**Cost.** None known.

**Test.** That story, unchanged.
