# 6052: A reboot beside a lost zone stopped a catalog of five (H114)

**Found by** the tester of the operator's tools.

**How it showed.** Five hosts in zones a, a, b, b and c had three nodes each. Zone a was lost, and a member of the catalog rebooted four grace periods later. The catalog had no leader from then on, in three runs of three.

**Cause.** A group falls only one voter short. So the zone's second vote goes only once a new replica has come, and no host was left to take one. `can_spread_five` had not asked for such a host.

**Fix.** If a zone would have two of the five replicas, the catalog grows only where a sixth would get its own host and give no zone a third. Otherwise it has three, and one that has five goes back to three.

**Tests.** `a_zone_gets_two_of_five_replicas_only_if_one_could_be_rebuilt_without_it` in the planner, and `test_the_catalog_of_15_nodes_outlasts_a_reboot_beside_a_lost_zone`.

**Cost.** In those layouts, two nodes that are down can stop the catalog, as in a small cluster. With `--replicas 5` the bug stays, and is a known issue.
