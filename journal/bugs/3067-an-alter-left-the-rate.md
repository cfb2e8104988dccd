# 3067: An alter left the rate

**Found by** the testers of tables and of clients. `alter(optimizer=)` returned without effect beside another change.

**Cause.** The check of whether an edit shows left out the rate.

**Fix.** It includes the rate.

**Test.** `test_an_altered_optimizer_sets_the_rate_beside_another_alter` in `tests/test_table_races.py`.
