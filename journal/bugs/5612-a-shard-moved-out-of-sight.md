# 5612: A shard that ended its move while the catalog was down was lost to its workers

**Found by** the second tester of the core.

**How it showed.** All three nodes of a shard were drained, and the catalog lost its majority during the copy. Workers got `ShardUnavailable` from a healthy shard until the catalog returned.
The new leader heard of no push, so in a table with `expire_after` every row expired. The waiting pushes were then acknowledged.

**Cause.** A leader changes its members without the catalog, and removed the last voter that the map named. Workers know only those.

**Fix.** A voter that is sound and present is removed only if the map names a majority of the rest. Lost and silent voters go as before, so a repair needs no catalog.

| option | why not |
|---|---|
| Put the target's nodes into the workers' map, or into `NotHere`. | It needs a new version of the workers' protocol, and leaves workers of earlier releases out. |
| Stop the age while the map names no voter. | The outage would stay. |

**Cost.** The second and third removals of a move each wait until the catalog has recorded the promotion before. While the catalog is down, the shard keeps up to two voters more.

**Test.** The story `a_shard_does_not_move_out_of_its_workers_sight_while_the_catalog_is_down`.

**The first fix was too narrow.** It let a silent voter go. The tester of the fixes to `recover` paused each old node for 2 s in turn, and the shard was again out of sight. A voter now stays unless it is lost, which `test_a_shard_stays_in_sight_though_its_old_nodes_pause_in_turn` checks.
