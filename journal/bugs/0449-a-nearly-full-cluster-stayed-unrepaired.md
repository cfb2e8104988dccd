# 0449: A nearly full cluster did not repair itself on a node of the same size

**How it showed.** At 96% full, a node died and an empty one of its size was added. One to three of six shards kept two replicas.

**Cause.** No move could take a node beyond 90%, not even a repair.

**Fix.** A repair that fits nowhere else may go to a node that it leaves below its limit, and at most three points fuller than the active nodes will be on average once they hold every replica. If they cannot, it waits as before.
To go by the shard's other voters did not work: during the grace period they give replicas to the new node, and then none is nearly full. Such a move is not called off in favour of the lost node.

**Cost.** A cluster that a loss leaves between 90 and 100% full now repairs itself, and so has less room to grow. A cluster that is at its limit still needs a larger node.

**Test.** `test_a_nearly_full_cluster_repairs_itself`, `a_nearly_full_cluster_repairs_itself_on_a_node_of_the_same_size_and_a_full_one_does_not`. The planner's tests used to forbid every move beyond 90%. They now allow this one, and no other.

**Attacked.** The changed rule of the planner's tests was read a second time. It excused every move to a node that also got a repair in the same plan, and now only a node that gets nothing but repairs. The planner itself was only read.
