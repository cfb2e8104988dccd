# 3338: `recover` brought dropped tables back from one old replica

**Found by** the tester of disks.

**How it showed.** One replica was older than 32 leaders of the catalog. `recover` revived its dropped table, and the one that a restore had replaced. A reader that had pulled on through that restore then got zeros.

**Cause.** The map had forgotten that replica's claim, so its tables passed for those of another line.

**Fix.** A forgotten claim counts only from a replica that its shard's best one has not passed, and not for a table that a restore in the map has replaced.
To ignore all forgotten claims would delete the tables of sound shards, as `a_shard_drops_no_table_for_a_map_that_has_forgotten_where_it_went_another_way` requires it not to.

**Test.** `test_a_node_with_an_old_disk_brings_no_table_back`.
