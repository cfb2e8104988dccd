# 3709: A lookup without IDs had the `dim` of a name's former table

**Found by** the tester of clients.

**How it showed.** It did so for up to a second after a swap.

**Cause.** The gateway learns of a newer map from the shards that it asks, and it asked none.

**Fix.** Such a lookup asks the catalog.

**Test.** `test_a_lookup_without_ids_has_the_dim_of_the_table_that_now_has_the_name`.
