# 6051: At the advised fill, an equal node could not replace a lost one (H113)

**Found by** the tester of defaults.

**How it showed.** Four or five equal nodes were 83 to 84.5% full. One was lost, and an equal one joined. It took 11 of the 12 replicas, and `status` asked for yet another node. That happened in 11 of 13 runs.

**Cause.** Above 80%, a repair could make a node only as full as the shard's least full partner. Where sets overlap, nodes hold different shards, and so differ by a fraction of a percent, or by a whole replica.

**Fix.** Up to 90%, a repair may also make a node as full as the cluster's fullest, with a margin of half the replica. Every step touches every shard, so that node would stop the rows as soon.
A margin in percent would have let each plan raise the mark for the next, until the survivors of any loss were at 90%.

**Tests.** `an_equal_node_replaces_any_lost_one_at_the_advised_fill_though_shards_differ_a_little` in the planner, and `test_an_equal_node_replaces_a_lost_one_at_the_advised_fill`.

**Cost.** Beside one node that is over 80% full, a repair may fill others as far. If the lost node alone had one replica more than all others, the new one still takes that replica only up to 80%.
