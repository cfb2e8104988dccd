# 0240: The room for writers refused a restore

**How it showed.** Positions took 60% of their room, and a restore over the same tables failed with "no room for more writers". So did one into a cluster with more shards or less memory.

**Cause.** A restore's positions were held to the same room as the live ones, which they were about to replace.

**Fix.** The leader writes the room into each entry about writers. It now gives a restore what that brings, and gives all others as much more as staged tables, or a failed restore, hold (`Writers::room_bytes`).
Entries are applied as before, so old logs replay alike. The restore counts the writers in its check of the nodes' memory instead. That makes [203](0203-names-before-positions.md)'s order of names needless.

**Tests.** `test_a_snapshot_of_many_writers_can_be_restored_over_its_tables`, `test_the_writers_of_a_snapshot_need_no_room_that_others_have_taken`, `test_the_positions_that_a_restore_loads_keep_no_writer_out`.

**Cost.** The leader walks a shard's writers for each request about them, though not for a push. After a restore the writers can be over their room, and new names are then refused. A shard still takes no more than
64 MiB of writers, four times the largest room, since they must fit in the head of a checkpoint.

**Attacked.** A second reader filled a shard with restored names until a restore was refused: see [323](0323-four-cases-that-stay-open.md).
