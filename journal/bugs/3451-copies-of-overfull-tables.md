# 3451: A table a little above `max_rows` lost rows in a copy, and stalled `stats`

**Found by** the tester of tools. A restored table of 1,008 rows had 988 in its clone, and `stats(90)` took 90 s.

**Cause.** Both took any table above `max_rows` for one that was shrinking.

**Fix.** A copy spares rows unless the caller lowers `max_rows`, or they are more than spared pools can hold. A shard that is above its part and does not shrink says so on a scan's last page, and `stats` then returns. Earlier clients read that mark as the usual end.

**Cost.** The copy of a table that has nearly finished shrinking stays above `max_rows` until new rows come.

**Tests.** `test_a_table_that_is_a_little_above_its_max_rows_is_copied_whole` in `tests/test_bounded_loads.py`.
