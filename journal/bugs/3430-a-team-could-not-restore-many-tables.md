# 3430: A team could not restore its snapshot of many tables

**Found by** the tester of roles, prefixes and quotas.

**How it showed.** With 300 long names, the node closed the connection until the restore timed out.

**Cause.** A token's request could have a head of 64 KiB, and a restore defines all its tables in one.

**Fix.** That request may have 1.5 MiB, and positions go in smaller requests.

**Test.** `tests/test_team_bounds.py::test_a_team_restores_its_snapshot_of_many_tables`.

**Cost.** About twice as many requests for the positions.
