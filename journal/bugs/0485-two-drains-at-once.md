# 0485: Two drains at once left too few nodes

**How it showed.** Two of four nodes were drained at the same moment. Both commands were accepted, and one never ended.

**Cause.** Only the command counted the nodes, by the map that it had read before.

**Fix.** The catalog's leader counts them too, by the same rule, and only while no change is in its log.

**Cost.** None. The simulator's operator used to drain before the catalog had heard of a node that was just added, which the command never allowed. It now asks again for 3 s, and the nemesis adds a node when it is told to.

**Test.** `test_of_two_drains_at_once_that_leave_too_few_nodes_one_is_refused`.

**Attacked.** By reading, and by running its test. The simulator's operator asks again only after a refusal that the command would have given too, so nothing is hidden.
