# 5608: The chart gave the nodes' private key to backups and followers (S103)

**Found by** the tester of guards.

**How it showed.** With `tlsSecret`, every pod mounted the whole secret. The key and a train token let their holder pose as a node.

**Cause.** One template made the volumes of all pods.

**Fix.** That template mounts only `ca.crt`, also for the setup job. Nodes and gateways, which serve TLS, use another.

**Test.** `test_only_nodes_and_gateways_get_the_private_key`.
