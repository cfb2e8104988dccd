# 0273: A shard that had never been away needed the catalog to take its tables

**How it showed.** In the simulator, the tables stayed the same for 32 reigns of the catalog. The next leader created one, every node got that map, and the catalog went down. A shard with a sound majority
never took the table, and so would have declined every push of a client with that map.

**Cause.** The fix of [160](0160-a-shard-knows-its-map.md) renewed a shard's claim only once the map had forgotten it, which takes an answer of the catalog. A shard without tables never renewed it.

**Fix.** A leader renews it after 16 reigns, while the map can still vouch for it.

**Test.** The story `a_shard_takes_a_table_without_the_catalog_from_the_first_map_that_has_forgotten_its_last`.

**Cost.** One entry in 16 reigns of the catalog, where it was one in 32.

**Attacked.** A second reader checked, by reading, that a renewal cannot repeat itself and takes no table from an older map.
