# 0607: The Compose file's three nodes each counted on 80% of their one machine

**How it showed.** By reading: no service had a limit, so the machine would be full long before any push was refused.

**Cause.** A node without a container's limit takes the machine's memory for its own.

**Fix.** Each container has a `mem_limit`, of 2 GiB unless `EMBEDPS_NODE_MEMORY` says otherwise.

**Cost.** Larger tables need that variable. The changed file has not been run under Compose.

**Test.** `test_the_nodes_of_the_compose_file_share_their_machines_memory`.

**Attacked.** By reading, and by running its tests again. Nothing was found.
