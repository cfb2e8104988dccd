# 3036: A killed clone stopped the expiry of all tables

**Found by** the tester of known issues. Another table's rows of 2 s lived for 63 s.

**Cause.** Rows that are being loaded must not age, and the only way was to stop the shard's age.

**Fix.** A shard counts the seconds for which each table is staged, and gives its rows as much more for one lifetime afterwards. Shifting the rows' marks instead would not have suited copies whose pieces have different stamps.

**Cost.** It needs level 2, and a few bytes of state for each such table.

**Test.** `a_restore_stops_the_age_of_its_own_rows_and_of_no_others`.
