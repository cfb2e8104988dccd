# 0351: `recover` dropped the table of a checkpoint that was read at the second attempt

**How it showed.** As in [295](0295-a-table-in-another-nodes-checkpoint.md), but the first read of the shard's checkpoint failed. The plan counted its pushes, and then the table was gone.

**Cause.** A node looked at its checkpoints' tables only as it started.

**Fix.** It does so too when a repeated read brings a head.

**Test.** `test_recover_keeps_a_table_that_only_the_checkpoints_of_other_nodes_know[reread]`.

**Cost.** None.

**Attacked.** The map had the same gap as the tables: see [365](0365-a-map-that-was-read-late.md).
