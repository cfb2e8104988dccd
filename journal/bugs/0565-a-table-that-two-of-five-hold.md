# 0565: A client opened a table that only two of five replicas held

**How it showed.** [380](0380-three-of-five-show-what-three-hold.md) left it open. Two of a regrowing catalog's three voters commit a table, and it reaches the nodes' maps. The catalog withholds its own map,
so after 2 s a client opened the table from a node's. Two lost disks then took it away.

**Cause.** Opening without the catalog relies on a majority holding whatever a map lists. The nodes must get this map, since the group regrows by it.

**Fix.** A client opens nothing without the catalog while its map gives that three or fewer voters of five. A map never gives it more than it has: it may lag behind the growth, and four never become three.

**Cost.** Such a client waits for the catalog, also for an old table. Clusters with one or three replicas are as before.

**Test.** `without_a_regrowing_catalog_of_five_no_table_is_opened`, and the planted bug `opens-what-a-minority-holds`.

**Attacked.** By reading only. Nothing was found. With four replicas the rule holds in the same way.
