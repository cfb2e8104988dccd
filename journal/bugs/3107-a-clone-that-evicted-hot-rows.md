# 3107: A clone that added `max_rows` to an expiring table evicted its hottest rows

**Found by** the tester of tables and the one who worked as a user. The clone kept 18% of the rows that had just been pushed, where `alter` kept all.

**Cause.** Such a source has ages and no heats, so every row arrived with a heat of 0, and a hash decided. Only `alter` derived heats from ages.

**Fix.** `Conversion::uses` derives them by the same function. That runs in the cloning process, so it needs no new level.

**Test.** `test_a_clone_that_bounds_an_expiring_table_keeps_the_latest_rows`.
