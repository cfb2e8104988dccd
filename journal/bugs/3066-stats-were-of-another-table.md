# 3066: Stats were of another table

**Found by** the testers of tables and of clients. After a swap, `stats()` gave the other table's figures.

**Cause.** A name from an old map was opened in the latest.

**Fix.** It goes by `TableSet::present`.

**Test.** `test_an_object_stands_for_its_table_and_a_cursor_for_the_name` in `tests/test_table_races.py`.
