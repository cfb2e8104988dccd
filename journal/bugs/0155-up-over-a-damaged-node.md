# 0155: `embedps up` ran `init` over a damaged node

**How it showed.** A lone node's log had a bad byte. `up --data` made a new cluster without asking, served initial values, and overwrote the sound checkpoints. With `serve`,
`recover` said that the node belonged to no cluster.

**Cause.** The map was kept only in the log, and `init` took any node without a map for an empty one.

**Fix.** A node without a map takes that of its checkpoint of the catalog. To the others that is a node with an old map. One that has other checkpoints says so in the lobby,
and `init` is refused while it waits there. The catalog's checkpoint can be older than a table, which a recovered catalog would then have the shards drop. So `recover`
keeps the tables of the shards' checkpoints, if those are later than every map.

**Tests.** `test_up_puts_no_new_cluster_over_the_checkpoints_of_a_damaged_one`, `test_recover_brings_a_lone_node_back_from_its_checkpoints`,
`test_init_refuses_a_node_that_has_checkpoints_and_no_map`. As it was first written, the first one accepted any refusal, and waited 90 s for it. Now it requires one within 5 s, and
then that `recover` brings every row back. `test_a_lone_node_whose_log_is_damaged_does_not_pass_for_a_new_one` expected a node without a cluster. It still does where the
catalog's checkpoint is gone too, and otherwise requires `status` to name `recover`.

**Cost.** The lobby's note has a new field, which changes the protocol. To start afresh on such a node, empty its folder.

**Attacked.** With the shard on another node than the catalog, the table was still dropped ([295](0295-a-table-in-another-nodes-checkpoint.md)). Folders of 0.2.0 start, and come back through `recover` after the loss of their log. Both changed tests are stricter than before.
