# 5704: A shard with 4,096 parked tables dropped the next one with its rows (K5)

**Found by** the review of the limits.

**How it showed.** By reading: a shard that had lost a restore parked the replaced table only while it had fewer than 4,096 parked ones.

**Cause.** The bound is there because no quota counts empty tables, but it hit whichever table came next.

**Fix.** The shard always parks. At the bound it drops the parked tables in which it has no rows. A team's quota already bounds the others.

**Test.** `only_a_table_that_was_measured_empty_after_it_was_parked_gives_way` covers the choice. No test runs a cluster with 4,096 parked tables.
