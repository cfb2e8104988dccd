# 0800: `--lasting` let any group need `recover` once one had two voters

**How it showed.** In review of [712](0712-one-of-two-voters-in-memory-mode.md), which had made the simulator less strict.

**Cause.** One flag served the whole run. It was set by any loss while any group might have two voters, even if the node was no voter of it, or lost nothing.

**Fix.** The run notes each replica that loses its data while its own group has one other voter, not counting one whose node is given up. A reboot on disk loses nothing, and nor does a crash of the catalog.
Only a group of which such a replica is still a voter at the end may be stuck. The plan of `recover` must name no other, and only then is there more time to heal.

**Cost.** None.

**Test.** The seeds of `--lasting`. With the same faults as before, the first 1,400 and seed 1519 passed, so the wider excuse had hidden nothing there.

**Second reading of [711](0711-an-excuse-for-the-wrong-group.md).** It only narrows. A group is excused while it lacks a sound majority, and a sound node that was its own voter at an outage has yet to return to it.
That excuse has no end in time, but the group can commit no return without the minority, and must heal once all is mended.

**Second reading of the orderly stop of [638](0638-seeds-that-lack-room.md).** It was wider than its reason: any full node of such a seed was restarted with more memory, though no replica there waited.
That could hide a cluster that fails to heal around a full node. It now also takes a replica on that node that has not caught up. The stop loses nothing, and must end within a minute.

**Attacked.** By reading: both changes only narrow, and no limit, timing or workload was eased. New seeds found an older flaw in the excuses ([908](0908-two-false-alarms-of-the-simulator.md)).
