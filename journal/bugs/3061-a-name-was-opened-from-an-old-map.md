# 3061: A name was opened from an old map

**Found by** the testers of clients and of leads. After a swap, a worker trained the retired table, and a command evicted from the live one.

**Cause.** After 2 s without the catalog, the client's own map decided.

**Fix.** Alters and renames by name ask only the catalog. A rename returns once every shard has it, so a serving shard can vouch for a map. Never opening without the catalog was rejected, since workers must start then. The cost is that a rename needs every shard, and that no name opens while nothing serves. `Load.assert_refused` relied on that, and now gives its new client a worker's table.

**Test.** `test_a_node_that_has_missed_a_swap_opens_no_table` in `tests/test_table_races.py`.
