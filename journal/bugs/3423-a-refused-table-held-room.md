# 3423: A table that its quota refused held room

**Found by** the tester of roles, prefixes and quotas.

**How it showed.** One team asked for too large a table once a second, and another team could not create one that fitted.

**Cause.** The leader reserved the memory before the log checked the quota, and each repeat renewed that.

**Fix.** The leader checks the quota first.

**Test.** `tests/test_team_bounds.py::test_a_table_that_its_quota_refuses_holds_no_room`.

**Cost.** None.
