# 0171: A leader with a hung disk stayed while a follower recovered

**How it showed.** A follower had rebooted and was being fed from the leader's disk, which then hung. No push was saved again, although that follower would have voted for the third replica.

**Cause.** Of three voters both followers must complain, and a recovering one does not. The leader's heartbeats kept the other from standing.

**Fix.** The rule of [170](../decisions/0170-a-leader-with-a-full-log.md), which needs no complaint. A recovering follower counts among those that can write.

A hung leader also stayed where no node had CPU time to spare, since it is then judged by its CPU time alone. The same rule mends that.

**Tests.** `test_a_leader_with_a_hung_disk_gives_way_while_a_rebooted_follower_catches_up`, and the stories `a_leader_whose_disk_hangs_gives_way_while_a_rebooted_follower_catches_up` and
`a_leader_whose_disk_hangs_gives_way_though_no_node_has_time_to_spare`. The first used to skip itself if it missed its moment, and now demands a saved push then too.
The planted bug `hung-leader-stays` now has to turn off both rules.

**Cost.** That of 170.

**Attacked.** The follower must have heard the leader before the fault. If it reboots afterwards, it waits for the word or the entries of a node that cannot give them, and the shard refuses until that is mended.
`status` names the stuck node. The two others cannot tell the reboot from an old disk, just as if that node were dead, so this is a known issue, with the story
`two_replicas_serve_though_one_has_rebooted_since_the_leaders_entries_got_stuck`. Its word no longer waits for its disk ([302](0302-a-hung-witness.md)). Each of the two rules now has a planted bug of its own as well.
