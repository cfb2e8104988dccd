# 5610: `recover` loaded an older snapshot over the rows of a node that the catalog had forgotten

**Found by** the second tester of the operator's tools.

**How it showed.** A node was away for the grace period, and left the map. Its shard and the catalog then lost their disks, and the node returned with every push. `recover --from` said that no node had the rows, and served the snapshot's.

**Cause.** A survey asked only the nodes that the map and the reports name. Only a catalog with a leader lists a returning node again.

**Fix.** `recover` also asks the map's former nodes, and every address that it is given.

**Test.** `test_no_snapshot_is_loaded_over_the_rows_of_a_forgotten_node`.
