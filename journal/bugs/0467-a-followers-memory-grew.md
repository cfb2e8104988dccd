# 0467: A follower's memory grew with the number of tables

**How it showed.** The first copy of 1.5 GiB took about 60 MiB as one table, and 800 MiB as 24.

**Cause.** Each table had a round of 64 MiB, counted before unpacking.

**Fix.** All tables share one round, and those with more to read take turns at two more (`follow/budget.rs`). A table that waits for its turn goes on with its small pages. The bytes are counted as unpacked.

**Cost.** Only two tables at a time are copied at full speed.

**Test.** `test_a_followers_memory_does_not_grow_with_the_number_of_tables`.

**Attacked.** Only read, for turns that are never given back, and its test run. Nothing was found.
