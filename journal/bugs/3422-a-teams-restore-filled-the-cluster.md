# 3422: A team's restore filled the cluster

**Found by** the tester of roles, prefixes and quotas.

**How it showed.** A snapshot that the operator could not restore for lack of memory was restored with a team's token, and another team's new rows were refused.

**Cause.** A restore may fill the nodes if no other table would suffer. The client judged that by a map that hides other teams' tables.

**Fix.** A team's restore never gets the room that is kept for backups. The catalog checks what its tables reserve. For tables without `max_rows` only the client checks, since a team that may have those can fill the nodes by pushes too.

**Test.** `tests/test_team_bounds.py::test_a_teams_restore_leaves_other_teams_room_to_train`.

**Cost.** The backup of a full cluster needs the cluster's secret.
