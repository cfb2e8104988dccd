# 3106: Loads, imports, restores and clones succeeded, though `max_rows` had evicted their rows

**Found by** the testers of tables, backups and clients, and the one who worked as a user. A wider clone lacked 1 to 4% of its rows and counted them as cloned. An import in four parts kept 9,600 rows of 20,000, and another evicted 6,500 of a table's own.
`Table.load` also went by the `max_rows` from when the table was opened.

**Cause.** Imports and loads compared a count with a flat 90%, and restores and clones checked nothing. But a table evicts pool by pool.

**Fix.** See [3105](../decisions/3105-loads-into-bounded-tables.md). Restores and clones keep every row. Only a lower `max_rows` evicts, and the true count is then reported.
Imports and loads share one check, `Demand`, which goes by the present definition and by the IDs of all parts. `load` also looks at all its values before it assigns one.

**Cost.** `load` needs the catalog. A load that nearly fills its table scans that table's IDs. An import that would evict any row is refused, so a full table's export needs a larger `max_rows` in another cluster.
Until each pool has had a new row, a restored table can pass `max_rows` by what the pools that have had none hold beyond their parts. At level 1 such a restore fails, and with `--drop-first` only after the drop.

**Tests.** `tests/test_bounded_loads.py`, and `spared_rows_stay_until_their_pool_gets_a_new_one_in_a_copy_too`.
