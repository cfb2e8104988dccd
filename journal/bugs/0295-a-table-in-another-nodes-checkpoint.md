# 0295: `recover` dropped a table that only another node's checkpoint knew

**How it showed.** Two nodes lost their logs. One had the catalog's checkpoint, which was older than a table, and the other a shard's with all its rows. `recover` said that the shard had 3 pushes, and then the table was gone.

**Cause.** Only the node that started the catalog anew looked at its checkpoints' tables ([155](0155-up-over-a-damaged-node.md)).

**Fix.** Every node reports the tables of those checkpoints whose log is gone, if they are later than its map. The plan keeps the newest, and names them.

**Test.** `test_recover_keeps_a_table_that_only_the_checkpoints_of_other_nodes_know`.

**Cost.** A node's report has a new field, which changes the protocol.

**Attacked.** A second reader failed the first read of that checkpoint, and the table was lost ([351](0351-the-tables-of-a-checkpoint-that-was-read-late.md)).
