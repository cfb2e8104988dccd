# 1195: Open: two choked nodes pass a shard between them

Since fixed: see [2191](2191-a-slow-voter-beat-the-quick-one.md).

**How it showed.** As a suspicion in [1025](1025-a-pause-passed-for-a-lasting-leader.md). With 24 seeds, the story `two_choked_nodes_of_three_do_not_pass_the_lead_to_and_fro` saw 6 to 12 elections in a minute, and once 16.
In that run one shard changed hands between the two nodes with narrow uplinks nine times, and the sound node got it after 27 s. In each of the 12 runs that were traced it did so at least once.

**Cause.** The slow leader is voted out as it should be, and the sound node stands first. But the leader's entries are still trickling in, and each follower stops taking them once it has the other's complaint.
In the long run the sound node was 1 to 65 entries behind the other follower each time. That one may not vote for a shorter log, and so is elected itself.

**Fix.** None. One was built: a leader that remembers having been voted out hands over to a prompt voter at once. With 12 seeds that gave 6 to 13 elections, and 9.6 on average where there had been 9.3. A handover too needs the heir to catch up through the narrow uplink.
What is left is to let a candidate fetch the entries that it lacks from a voter before every such election. That changes elections, for a fault that only costs time.

**Test.** `a_choked_leader_is_followed_by_the_only_sound_node` is expected to fail. The older story is unchanged. One seed in 24 is over its limit, so a change of timing can make it fail for this reason.
