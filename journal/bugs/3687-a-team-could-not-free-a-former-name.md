# 3687: A team could not free the name of a table that had left its prefix

**Found by** a tester of the clients. After `ads.x` became `feed.x`, the team was told to drop `ads.x`, and that raised `TableNotFound`.

**Cause.** Freeing a name was an edit of the table that reserves it, which the team may not see.

**Fix.** The request that frees the name of a [vacated table](3683-a-failed-drop-first-freed-its-names.md) goes by the name alone, and now frees these too. It needs level 2.

**Test.** `test_a_team_can_free_the_name_of_a_table_that_has_left_its_prefix`.
