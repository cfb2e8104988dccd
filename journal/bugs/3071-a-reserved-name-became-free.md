# 3071: A reserved name became free

**Found by** the testers of plain use and of tables. A restarted job created an empty table.

**Cause.** A table kept four former names, and took them along in a swap.

**Fix.** At level 2 it keeps 64, and a swap exchanges them. Clients refuse a further rename. Refusing the fifth was tried first, and broke callers that rename more often.

**Test.** `test_a_former_name_stays_reserved_until_it_is_dropped` in `tests/test_table_races.py`.
