# 3431: A team's restore stopped writers without a warning

**Found by** the tester of roles, prefixes and quotas.

**How it showed.** The snapshot had a writer outside the prefix. Every `resume` failed afterwards.

**Cause.** The node unlisted that writer, and the client never heard of it.

**Fix.** The client unlists such writers itself, and warns. The node still does so too.

**Test.** `tests/test_team_bounds.py::test_a_restore_warns_of_the_writers_that_it_unlists`.

**Cost.** None.
