# 3626: While the hot shard kept changing, new nodes got no replicas

**Found by** the tester under stress.

**How it showed.** Two shards took turns at being hot, for 4 s each. Three new nodes had no replica after 70 s.

**Cause.** Balancing waited while any weight was about to rise. One always was, and none ever rose.

**Fix.** It waits for at most twice the time that a rise takes, and earns that time back only while no weight is about to rise. The choice of leaders had the same wait, and has the same bound.

**Cost.** Under such a load, a shard that later stays hot may undo a move.

**Test.** `test_new_nodes_get_replicas_beside_a_hot_shard`, and `a_hot_shard_that_keeps_changing_holds_placement_up_only_once`.
