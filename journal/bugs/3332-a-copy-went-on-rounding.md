# 3332: A copy went on rounding after its source had stopped

**Found by** the tester of backups, and the one who acted as a new user.

**How it showed.** After `alter(wire="float32")` of an int8 table, the source gave `[100, 0.25]` and the copy `[100, 0]`, with no lag.

**Cause.** Any wire was excused once either table's had been altered.

**Fix.** The follower gives the copy its source's new wire. If its token may not, or only the copy's wire was altered, the lag is infinite and the log has the command.
To stop following was rejected, since stale rows serve worse than rounded ones.

**Tests.** `test_a_copy_stops_rounding_when_its_source_does`, `test_a_copy_that_rounds_gets_its_rows_but_is_not_level`.
