# 3432: A learning rate of -0.0 made replicas differ

**Found by** the tester of roles, prefixes and quotas.

**How it showed.** `verify` failed after one push.

**Cause.** The encoding of a rate uses its sign. So the leader applied -0.0, and its followers 0.0.

**Fix.** The rows get their rate from `Table::present_spec`, which drops the sign of a zero.

**Test.** `tests/test_team_bounds.py::test_no_rate_makes_the_replicas_differ`.

**Cost.** None.
