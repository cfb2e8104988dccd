# 5407: After a swap, the lag was too low

**Found by** the tester of plain use (W121).

**How it showed.** It was too low by up to 0.75 s after 26 of 48 swaps.

**Cause.** Pages are read by ID, and the catalog was asked once a second.

**Fix.** A page comes with its shard's map version, as pulled rows do. A round counts only once the follower has that map, and the name is still the table's. Counting only up to the last look at the catalog would have added up to a second to every lag, and more while the catalog is down.

**Tests.** `test_the_lag_counts_from_a_swap_until_the_copy_has_the_new_table`.
