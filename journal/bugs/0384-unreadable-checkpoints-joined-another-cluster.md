# 0384: A node that could not read its checkpoints joined another cluster

**How it showed.** A node had lost its log, its checkpoint gave errors, and its `--join` led to another cluster. It joined, so a copy could overwrite that checkpoint.

**Cause.** Without the log only the checkpoints' heads name the cluster, and one that could not be read counted as none.

**Fix.** Such a node joins no cluster until a head names its own. It tries those reads every 2 s.

**Cost.** If the errors last, it stays out of its own cluster too, until its folder is emptied. Its log says so.

**Test.** `test_a_node_that_cannot_read_whose_checkpoints_it_has_joins_no_cluster`, and the planted bug `joins-without-reading`.

**Attacked.** By reading. Its planted bug was tried, and is caught.
