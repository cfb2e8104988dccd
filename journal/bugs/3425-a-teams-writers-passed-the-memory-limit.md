# 3425: A team's writers took a node past its memory limit

**Found by** the tester of roles, prefixes and quotas.

**How it showed.** Requests that set positions, as a restore does, took a node of 128 MiB to 175. It served nobody after a restart.

**Cause.** A restore's writers were let in beyond the usual room, because its client had checked the memory.

**Fix.** The leader holds a team's names and positions to its share, whether they come by a restore, a new writer or a push. Staged positions count in place of those that they replace.

**Test.** `tests/test_team_bounds.py::test_a_teams_writers_take_no_node_past_its_memory_limit`.

**Cost.** A team's restore of more writers than its share leaves the rest unlisted, with a warning.
