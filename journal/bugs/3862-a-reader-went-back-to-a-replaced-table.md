# 3862: A reader went back to the table that a restore had replaced

**Found by** trying [a lead](../reviews/3860-what-came-of-the-leads.md).

**How it showed.** A table was restored, and the catalog went back to before that. `recover` kept both tables, and set the old one aside. A running reader then silently pulled initial values from a sound shard.

**Cause.** A table object keeps its first ID, and follows a restore only while that ID counts as dropped. The old table had returned, without the rows that the shard had freed.

**Fix.** A table that is set aside still counts as replaced, if a later one of its origin has the name under which it was opened. So pulls follow the restore, and pushes raise `TableRestored`. Opened under its new name, it works as before.

**What remains.** The rule goes by the names. It no longer holds if the operator renames either table while such an object is in use.

**Test.** `test_a_reader_does_not_go_back_to_the_table_that_a_restore_had_replaced`.

**Cost.** A call compares two names for each of its tables.
