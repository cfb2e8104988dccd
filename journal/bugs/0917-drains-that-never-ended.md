# 0917: Two drains that never ended

**How it showed.** With real processes: one node was drained, emptied and started for another cluster. The drain of a second then waited for the first "to learn of that", for as long as the map listed it, which is the grace period.
By reading: a drain that was called off before its first survey waited for ever.

**Cause.** A node without a cluster answers with a map of version 0, which [851](0851-a-drain-gave-up-waiting.md) took for an old one. And a node that is active in the first survey may only be so in a map from before the drain.

**Fix.** A node with no map calls nobody back, so it is not waited for. If the node seems active, the catalog is asked.

**Cost.** Sometimes one more request.

**Test.** `a_drain_does_not_wait_for_a_node_that_has_no_map` and `a_drain_that_is_called_off_before_its_first_look_fails`.

**Attacked,** by reading only, with nothing found. The changed helper of its tests is as strict as before.
