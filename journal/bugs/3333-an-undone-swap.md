# 3333: After a rollback had undone a swap, a snapshot or a follower took the other table

**Found by** the tester of operators' tools, and the one who followed up the others' leads.

**How it showed.** The cluster went back to volume snapshots from before a swap. A running worker's snapshot of its table object held the other table. A running follower went on with the table that had lost the name.

**Cause.** `TableSet::latest` compared the object's version with that of the map's table. The lost swap had the higher one.

**Fix.** It takes the map's table whenever the whole set is at least as new as the object. `recover` gives the set a version beyond all that were lost.

**Tests.** `test_a_follower_keeps_to_the_name_when_a_rollback_undoes_a_swap`, `test_a_snapshot_of_a_table_object_has_its_rows_after_a_swap_is_undone`.
