# 0421: Without the catalog, a table did not open with a part of its definition

**How it showed.** `client.table("counts", dim=2)` timed out while the catalog was down, if the table's optimizer was not the default.

**Cause.** It first tried to create the table with the defaults, and counted on a `TableConflict`, which only the catalog may declare.

**Fix.** It opens first, and compares what was given. It creates only after `TableNotFound`, and asks the catalog about a difference. All steps share one deadline.

**Cost.** One more round trip to create a table.

**Test.** `test_without_the_catalog_a_table_opens_with_a_part_of_its_definition`.

**Attacked.** By reading only. A second reader found its test as strict as before: it only cuts the wider gradients of its new file to the same width.
