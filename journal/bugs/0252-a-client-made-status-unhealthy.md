# 0252: One client could make `status` say that a shard refuses pushes

**How it showed.** A client repeated a push that named a version of the tables which did not exist. `status` said "REFUSING PUSHES" of a shard that saved everybody else's.

**Cause.** The leader reports that it lacks the map on a client's word ([174](0174-a-leader-without-the-map.md)), and `status` believed it.

**Fix.** `status` sees all nodes' maps, and believes it only of a leader whose map is not the newest.

**Tests.** The stories `a_client_that_names_tables_which_do_not_exist_leaves_status_healthy` and, for the case in which the client is right, `status_tells_of_a_lone_replica_that_cannot_get_the_map`.

**Cost.** None. Such a client can still make the leader log that it cannot get the map.
