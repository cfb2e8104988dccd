# 3065: A new rate turned a cursor back

**Found by** the tester of leads. After a swap and `set_lr`, `changes` gave the retired table's rows.

**Cause.** `set_lr` replaced the name that `changes` went by.

**Fix.** The object keeps the name that it was opened by.

**Test.** `test_an_object_stands_for_its_table_and_a_cursor_for_the_name` in `tests/test_table_races.py`.
