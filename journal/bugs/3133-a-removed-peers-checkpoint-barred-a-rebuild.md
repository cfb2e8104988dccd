# 3133: A removed peer's checkpoint barred a rebuild

**Found by** the tester of disks. A node that was refilled with a drained node's checkpoints never took a copy.

**Cause.** It asks the members under the ID of the checkpoint's writer, and they answered to the address that they knew for that ID.

**Fix.** The answer goes to the node that asked. That costs nothing.

**Test.** `test_a_node_with_a_removed_peers_checkpoint_is_rebuilt`.
