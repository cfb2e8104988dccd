# 3421: Restores at once passed the bound on tables

**Found by** the tester of roles, prefixes and quotas.

**How it showed.** Thirty restores of 1,000 tables each left 30,001 tables, and a node at twice its memory limit.

**Cause.** A restore counted the visible tables and its own, but not those of other restores.

**Fix.** `ClusterMap::check_bounds` judges the map as it would be after any change, and counts the names of all staged tables. The leader asks it before it proposes, and at level 2 the log asks it again.

**Test.** `tests/test_team_bounds.py::test_a_teams_restores_make_no_more_tables_than_a_cluster_may_have`.

**Cost.** Each change of tables copies the map once more. A team cannot rename a table that a restore is about to replace.
