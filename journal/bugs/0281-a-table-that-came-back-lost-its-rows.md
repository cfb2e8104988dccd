# 0281: A table that `recover` brought back lost its rows at a restart

**How it showed.** `recover` keeps the tables of contradicting maps, so a shard can get a table that it has dropped or passed over. If a checkpoint was under way then, the replica lacked that
table's saved pushes after its next start, and served without them.

**Cause.** The rows take a piece for that of a dropped table if the state lacks the table, and its ID is below the tables' version. The checkpoint's head was from before the return. Replay then skipped
the pushes that the piece had held. A copy works alike.

**Fix.** The entry that brings a table back ends a checkpoint that still lacks pieces, and a copy starts over (`apply_tables`). A new ID would have cost the rows of shards that never dropped the table.

**Tests.** `a_table_that_comes_back_during_a_checkpoint_keeps_its_rows_over_a_restart`. `a_table_that_comes_back_during_a_copy_has_its_rows_there` runs the other branch, whose window is
one parcel wide, and was not seen to fail.

**Cost.** Those checkpoints and copies are begun again.
