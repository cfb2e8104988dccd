# 0436: The present map could give way to that of former members

**How it showed.** By reading [427](0427-a-branch-without-pushes.md), before it was released. Two former members serve a job for a minute, and then give up their third voter. Their catalog's members then have the higher index.

**Cause.** The rule was the same for both sides. The present map, too, had changed only in placement since they parted. So the present nodes would take the former map, and delete what it did not list.

**Fix.** A new voter of the catalog counts as an update of the map. The present catalog has had one since they parted, or the others would not be former members.

**Cost.** Former members that take a new node into their catalog halt both catalogs.

**Test.** `the_present_map_does_not_give_way_to_that_of_busy_former_members`, and the planted bug `present-map-gives-way`.

**Attacked.** By reading and with a new story. The rule holds, but a voter of both sides still lost its replica ([723](0723-a-catalog-replica-on-both-sides.md)).
