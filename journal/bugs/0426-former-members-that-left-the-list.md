# 0426: Former members that had left the list served old rows for good

**How it showed.** Three drained nodes returned on old disks, on a sound network, after they had left the list. A job with their addresses read old rows, and its pushes were lost (`former-members-unlisted`).

**Cause.** The catalog called only on the nodes of its map.

**Fix.** Its replicated state keeps the last 256 nodes that have left the map, and its leader calls on them twice a second. They then fetch the map, and delete their replicas within the 2 s in which they elect nobody.
At first they then joined as new nodes, and were given replicas, so stopping them again cost shards their majority. Now one that was drained, and starts with replicas on its disk, is listed as draining again.
The list is not in the map, whose format stays as it is. `verify` leaves it out, since a checkpoint of 0.2.0 lacks names that another replica finds in its log.

**Cost.** Up to 512 attempts to connect a second at the catalog's leader, and one warning for each address. A tail in the catalog's checkpoint. Nodes that left under 0.2.0 are not known, and a `recover` of the catalog from nothing forgets the list.

**Test.** `test_former_members_that_have_left_the_list_serve_no_old_rows`, `former_members_that_have_left_the_map_are_found_before_they_serve`.

**Attacked.** By reading, and by rerunning its tests and its planted bug. Nothing was found.
