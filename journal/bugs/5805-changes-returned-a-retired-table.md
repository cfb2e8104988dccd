# 5805: After a swap, `changes` could return the retired table's rows

**Found by** the second tester of the clients.

**How it showed.** A reader opened a table, and followed a swap to the new model. When the name then had no table, as between a drop and a restore, `changes` started over with the old model's rows.

**Cause.** On `TableNotFound`, Python tried again with the present name of the object's table. That was meant for a rename, but the object stands for the table from before the swap.

**Fix.** The reader alone resolves the name, by the catalog: to the table that has it, or for which it is reserved after a rename. A swap leaves the retired table no such name. The cursor's table would not do, since a cursor may be older than the swap. The cost is that a reader gets `TableNotFound` once the old name of a renamed table is freed.

**Test.** `test_a_name_without_a_table_never_leads_to_one_that_a_swap_has_retired` in `tests/serving/test_changes.py`.
