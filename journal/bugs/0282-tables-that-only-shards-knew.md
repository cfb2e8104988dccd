# 0282: `recover` dropped tables that only shards still knew

**How it showed.** The catalog was rolled back, and had over 32 leaders before the other nodes returned. Their shards kept their table and halted the catalog, as they should
([160](0160-a-shard-knows-its-map.md)). `recover` then had them delete it.

**Cause.** A map that has forgotten where it forked passes for a descendant, so those nodes had given up the true map for it. The plan looked for tables only in maps.

**Fix.** A node reports the tables that its shards have and its map lacks, unless that map is known to succeed the one that they came from. The plan keeps them like those of a contradicting map.

**Test.** `a_shard_drops_no_table_for_a_map_that_has_forgotten_where_it_went_another_way` now also requires the table after `recover`.

**Cost.** A new field in a node's report. A table that was rightly dropped can come back, if a replica has missed 32 reigns of the catalog when that is recovered. The plan lists it.
A table whose replicas are all down or reduced to checkpoints is still dropped, as the plan says.
