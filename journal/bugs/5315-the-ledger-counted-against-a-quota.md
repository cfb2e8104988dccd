# 5315: A restore in parts was refused for a team at its quota

**How it showed.** The tester of guards restored all teams in two parts, and the first table's quota refused it (O108).

**Cause.** The table in which the parts meet was named after the first table, so that a team's token may create it.

**Fix.** Without a prefix, its name and its writers' now begin with an underscore, outside the team's quota and reach. From level 4 on, a team's own may lie beyond its quota. Leaving it uncounted would have let a team put any number of them in place.

**Test.** `test_a_team_that_uses_its_whole_quota_is_restored_in_parts`.
