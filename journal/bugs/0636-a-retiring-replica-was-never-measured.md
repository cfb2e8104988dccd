# 0636: A retiring replica waited for room that it had

**How it showed.** In the simulator, a replica that `recover` had replaced restarted with half as much memory again as its rows take. It never got through its log, and its node counted as full.

**Cause.** What is handed to the rows counts as new rows until they are measured ([442](0442-a-voter-returned-past-its-limit.md)). A retiring replica skipped its whole tick, and so the measure. Its charges took the room of the node's other replicas too.

**Fix.** It measures its rows at each tick.

**Cost.** None.

**Test.** `a_replaced_replica_that_restarts_has_room_to_replay_its_log`.

**Attacked.** By reading only. Nothing was found.
