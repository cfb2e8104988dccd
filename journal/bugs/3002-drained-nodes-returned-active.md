# 3002: Drained nodes returned as active ones

**Found by** the tester of the operator's tools.

**How it showed.** Drained nodes were paused or rebooted for longer than the grace period. They took whole shards back, which were deleted with their folders.

**Cause.** The catalog remembered the drain, but heeded that only if the node had found replicas on its disk. `recover` also overwrote the drain when it gave a node up.

**Fix.** A node now says whether it found a map, or has been a member since it started. Only one with an empty folder is new. The field keeps its name, `found_replicas`, since level 1 is frozen. For `recover`, see [3003](3003-a-draining-node-was-never-given-up.md).

**Cost.** A drained node needs `drain --undo` or an empty folder to serve again. The catalog still remembers only the last 256 nodes that have left the map.

**Test.** `a_drained_node_returns_drained_unless_its_folder_is_empty`.
