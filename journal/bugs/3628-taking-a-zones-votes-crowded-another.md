# 3628: Taking a silent zone's votes could give another zone a majority

**Found by** the tester of the fix of 3620.

**How it showed.** With five replicas, the early rebuild put three voters into one zone. During an upgrade, a leader of 0.3.0 filled the empty seat from a zone that had a voter. That zone then saved pushes alone, and they were lost with it.

**Cause.** The planner took an awaited replica for a gap, which it may fill from any zone. Release 0.3.0 does not check a step's zones.

**Fix.** An awaited replica is replaced only where that crowds no zone, and votes are taken only at level 2.

**Cost.** With five replicas, a lost zone, a lost replica and then a reboot need `recover`. The story had demanded service there, which takes a crowded zone, so that form is now expected to fail. A leader that restarts also counts the silence anew (`test_restart_beside_lost_zone.py`).

**Test.** `test_no_zone_saves_pushes_alone_while_another_is_waited_for`. The mixed cluster's case needs the program of 0.3.0, so it was run once, and is not in the suite.
The simulator demands that a lost zone's votes are gone only at level 2.
