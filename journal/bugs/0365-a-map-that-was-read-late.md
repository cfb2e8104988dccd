# 0365: A node stayed without a cluster though it could read the catalog's checkpoint again

**How it showed.** Every log was lost, and each node failed its first read of the catalog's checkpoint. Seconds later the reads worked.
Yet `status` and `recover` said that the nodes belonged to no cluster, until one was restarted. Nothing was lost.

**Cause.** As with the tables of [351](0351-the-tables-of-a-checkpoint-that-was-read-late.md), a node took its map from that checkpoint only as it started.

**Fix.** A node that still has no map does so too when a repeated read brings a head.

**Test.** `test_recover_finds_the_cluster_in_a_checkpoint_that_is_read_late`.

**Cost.** None.

**Attacked.** Only by reading. The map passes the same checks as any other, and is taken only by a node that has none.
