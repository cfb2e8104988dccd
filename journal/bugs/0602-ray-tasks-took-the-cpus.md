# 0602: On Ray, tasks took the CPUs of a node whose actor had died

**How it showed.** With 100 tasks waiting, a node whose actor was killed was still down after 40 s.

**Cause.** The actor itself reserved the CPUs. Its death freed them for the queue, and its restart waited for them.

**Fix.** The node's actor needs no CPUs. A second actor only reserves them, and nothing waits for it but the choice of a spare.

**Cost.** One more idle process on each machine. A node with data may share its CPUs with tasks for a while.

**Test.** `test_a_node_whose_actor_dies_is_started_again`.

**Attacked.** By reading, and by running its tests again. Nothing was found.
