# 3620: A reboot beside a lost zone needed `recover`

**Found by** the review of the known limits.

**How it showed.** A zone was lost, and three grace periods later another node rebooted. Its shards refused, and went on refusing after the wait for the zone had ended.

**Cause.** A replica that has rebooted asks every other voter. Only giving a node up took its vote, and [1781](../decisions/1781-a-zone-is-waited-for.md) put that off for ten grace periods.

**Fix.** A leader demotes a voter to a learner once it has been silent for the grace period, and no other voter hears it. The conditions are those of a removal ([480](0480-a-dead-voter-and-a-reboot.md), [580](0580-a-stale-mark-and-a-removed-voter.md)).
The learner keeps its log, so a zone that returns only catches up. The entry is an ordinary change of members, which level 1 applies alike. Removing the voters instead would have cost a copy of the whole zone.

A group falls only one voter short. So of two silent voters of five, the planner has one rebuilt at once.
The story then showed that a lost replica of the four could not be replaced on its own node, since that would give its zone a majority. The planner ends the wait for such a group too.
Counting the old and the new replica as one vote was tried first, and the simulator's check of zones refused it.

**Cost.** A zone now has the cost of [999](0999-open-one-of-two-voters-loses-its-disk.md) after one grace period, like a single node: if another voter fails before the zone has caught up, the shard waits for that one.
A drain in another zone ends only once the zone is back or rebuilt.

**Test.** `test_a_reboot_three_grace_periods_after_the_loss_of_a_zone_stops_no_shard`, the story `two_grace_periods_after_the_loss_of_a_zone_any_other_node_may_reboot_on_an_old_disk`, and the model in `demotion.rs`.
The simulator requires a destroyed zone's votes to be gone within its bound for one grace period. Only the rebuild still gets ten.
