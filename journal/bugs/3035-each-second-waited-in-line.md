# 3035: Each second of a shard's age waited in line

**Found by** the testers of tables and of histories. On a busy shard, rows of 16 s lived for 38 to 54 s.

**Cause.** A second was counted only when the pushes ahead of it were in the log, and the next began then. So the waits added up.

**Fix.** The age runs on, and [a sweep lags](../decisions/3030-sweeps-lag-behind-waiting-pushes.md) by the present wait alone. That entry has the costs.

**Test.** `a_row_is_late_by_one_wait_in_line_and_not_by_one_for_each_second`.
