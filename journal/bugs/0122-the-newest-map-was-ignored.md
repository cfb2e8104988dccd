# 0122: `recover` of a catalog that was rolled back ignored the newest map

**How it showed.** The catalog returned on old disks and made one change. `recover` then had sound shards delete every table that was made since those disks.

**Cause.** The chosen node turned the order's map down, since its own contradicted it, and started from its own.

**Fix.** The catalog starts from the order's map, unless the node has a later one that was made of it (`Takeover::map`). Nodes report their map's claim, so the command fetches each map that contradicts the newest, and the order keeps its tables too (`admin/rival_maps.rs`).
Of two tables with one name, the one with more rows keeps it, and the other becomes `NAME.ID`. The plan lists them.

**Test.** `test_recover_of_the_catalog_takes_the_newest_map`, `test_recover_keeps_the_tables_of_a_map_with_a_lower_version`, `the_tables_of_contradicting_maps_are_all_kept_and_a_name_goes_with_the_rows`.

**Cost.** A table that was dropped in only one of two contradicting maps comes back, without the rows that shards have deleted, and must be dropped again.

**Attacked.** A table that came back lost its new rows at a restart ([281](0281-a-table-that-came-back-lost-its-rows.md)), and one that no node's map had any more was dropped ([282](0282-tables-that-only-shards-knew.md)).
