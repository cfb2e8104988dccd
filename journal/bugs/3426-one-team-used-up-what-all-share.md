# 3426: One team used up what all share

**Found by** the review of known limits.

**How it showed.** One token took all 4,096 tables or all room for writers, ended another team's snapshot with 64 cuts, or left its pushes in doubt by opening sessions.

**Cause.** Only the node with the connection knew whose a request was.

**Fix.** See [the decision](../decisions/3420-what-a-token-can-take.md).

**Test.** The tests of tables, writers, connections, cuts and sessions in `tests/test_team_bounds.py`.

**Cost.** A team that is alone gets seven eighths of the tables, writers and connections. A session takes eight bytes more.
