# 0484: A dead node was never given up while the catalog's leader kept changing

**How it showed.** The node that the catalog preferred as its leader crashed once in each grace period. A dead node was still active after five.

**Cause.** Each new leader counted silence from zero.

**Fix.** The leader tells the catalog's members what it has counted, and they tell the next leader (`catalog/silences.rs`). That one gives a node up only after it has missed four announcements itself. Putting the count into the log would have changed the stored map, for something that bears on time alone.

**Cost.** One more note while a node is down. The count starts again if all of the catalog's members restart together.

**Test.** `test_a_dead_node_is_given_up_though_the_catalogs_leader_keeps_restarting`.

**Attacked.** By reading, and by running its test. Nothing was found.
