# 5308: A team's rename or drop ended the restore of all teams

**How it showed.** The tester of guards swapped a team's table during the operator's restore, which failed. With `--drop-first`, another team's table stayed dropped (S101). A team's drop during the measuring failed it too (O109).

**Cause.** The guard looked at the map after the edit, in which the crossed restore had already been abandoned. The measuring asked for the size of a table that was gone.

**Fix.** The guard judges the tables before the abandonment. The leader does so at every level, and the log from level 4 on. A table that is gone counts as empty.

**Test.** `test_a_teams_rename_gives_way_to_the_restore_of_all_teams`, and `test_a_table_that_is_dropped_while_the_room_is_measured_counts_as_empty`.
