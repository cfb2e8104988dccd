# 3453: Imports and loads still evicted rows

**Found by** the testers of tools and of clients. An import evicted 3,531 rows of a table with an empty shard. `Table.load` lost its own rows under LFU or after a swap, and raised `TableNotFound` after a rename.

**Cause.** The check took the rows to be spread evenly over the shards. It trusted LFU's grace for new rows, which a cold row that is loaded again does not get. And it opened the table by its old name.

**Fix.** It goes by each shard's count, has no shortcut for LFU, and asks for the table that the object stands for.

**Cost.** A `load` of new IDs into a full LFU table is refused. `assign` does what it did.

**Tests.** `test_an_import_goes_by_the_rows_of_each_shard` and the two after it in `tests/test_bounded_loads.py`.
