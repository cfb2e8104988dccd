# 0677: A leader waited for a slow follower that had room enough

**How it showed.** In the simulator, a leader that was not congested held its workers back for a follower behind a narrow link. That had a quarter of the leader's room for entries, which was still thousands of times what it was sent.

**Cause.** [627](0627-a-follower-with-less-room.md) compared only the two rooms. They differ also between equal nodes, as soon as one holds more replicas.

**Fix.** Less room counts only if it is also under twice what the leader sends at once.

**Cost.** None.

**Test.** `a_slow_follower_with_less_room_is_not_waited_for_if_that_holds_all_it_is_sent`.

**Attacked.** Its test fails without the fix. The danger is a follower that is not waited for, and yet has too little room to gain. So followers just under, at and above the bar were restarted under a load that fills the leader.
With [785](0785-a-window-sized-by-the-wrong-entries.md), all 16 made up for 2 s within 3 s. The one at the bar is now a case of `a_follower_with_less_room_than_its_leader_catches_up_under_load`. Nothing was found.
