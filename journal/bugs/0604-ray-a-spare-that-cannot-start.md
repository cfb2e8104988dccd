# 0604: On Ray, a spare whose node could not start kept its place

**How it showed.** The first spare had its port taken. After 45 s the sound second one still had no node.

**Cause.** The launcher counted actors, whatever became of their nodes.

**Fix.** A node that has ended three times in a minute does not count. It is still started again, since it may hold data. Its CPUs are given back meanwhile,
or a fault that all machines share would reserve some on every one.

**Cost.** If such a node recovers, the cluster has one more than was asked for.

**Test.** `test_a_spare_whose_node_cannot_start_gives_way_to_another`.

**Attacked.** By reading, and by running its tests again. Nothing was found.
