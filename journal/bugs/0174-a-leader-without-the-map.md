# 0174: A leader that could not get the map stayed

**How it showed.** A firewall forgot one node's idle connections, on which maps travel. Its shard declined every push to a new table with `Behind`, and `status` said "healthy".

**Cause.** Such a push never reaches the log, so the leader had no delay. It may even go on saving pushes to older tables.

**Fix.** The rule of [170](../decisions/0170-a-leader-with-a-full-log.md) counts it as an impasse of its own, whatever else gets done, that another voter has a newer map while the leader's does not change. The leader hands over
to that voter. A client that names newer tables makes `status` tell of it too, but moves no lead, since it may be wrong.

**Tests.** `test_a_leader_that_cannot_get_the_map_gives_way`, and the story `a_leader_that_lacks_the_map_hands_over_though_a_follower_is_dead`.

**Cost.** That of 170.

**Attacked.** A client could [make `status` unhealthy](0252-a-client-made-status-unhealthy.md) by its word alone.
