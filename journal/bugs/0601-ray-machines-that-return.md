# 0601: On Ray, machines that returned with their data got no node

**How it showed.** Two of three machines left Ray and came back with their disks. Spares had got empty nodes meanwhile, and every shard refused for good.

**Cause.** The launcher only kept up the number of actors.

**Fix.** It asks each machine that comes into Ray whether it has its folder, and gives it a node if so, as `start` does. That covers one that was away at the start too.

**Cost.** One small task on each new machine. The cluster can have more nodes than `nodes`.

**Test.** `test_machines_that_return_with_their_data_get_nodes`, and `test_a_machine_that_was_away_at_the_start_gets_its_node_though_tasks_have_its_cpus`.

**Attacked.** By reading, and by running its tests again. Nothing was found.
