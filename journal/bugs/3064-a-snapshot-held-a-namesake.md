# 3064: A snapshot held a namesake

**Found by** the tester of leads. The snapshot of a dropped table's object had another table's rows.

**Cause.** The object fell back to its first name.

**Fix.** An object stands for its table or that one's restored successor (`TableSet::present`), and otherwise raises. A swap between that check and the cut is still not noticed.

**Test.** `test_an_object_stands_for_its_table_and_a_cursor_for_the_name` in `tests/test_table_races.py`.
