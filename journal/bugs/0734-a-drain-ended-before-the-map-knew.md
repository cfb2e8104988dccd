# 0734: A drain ended before the map knew, and the node was called back

**How it showed.** The test of [431](0431-a-drained-node-called-back.md) failed once. The node was emptied and started 0.4 s after its last replica had gone, joined its old cluster, and took the new one's nodes along.

**Cause,** by the logs and by reading. `drain` went by the groups' own members. The map learns of those later, the more so if the catalog itself has just moved, and an empty node joins a cluster whose map has a replica on it.

**Fix.** `drain` also waits until the map places nothing on the node, and every node that answers has that map.

**Cost.** A drain takes a moment longer. It used to end after 10 s all the same, which [851](0851-a-drain-gave-up-waiting.md) has mended.

**Test.** `test_a_drained_node_with_an_empty_folder_joins_the_cluster_that_its_join_names`, unchanged, which failed in 1 run of 6 before the fix, and in none of 15 with it.

**Attacked,** by reading only. The 10 s were not counted anew if a replica showed up again, and their end was silent. Both are changed, and neither change has a test.
