# 0093: Nodes that start together listen first

**Problem.** Former members that returned together on old disks, with a `--join` that named only each other, [served old rows](0083-offers-of-dead-workers.md) for up to 1.4 s, and once halted the sound shard.
Their old catalog waited only until its seeds had answered, which they were themselves. And they elected leaders meanwhile, whose first entries contradicted the present members' logs.

Nothing on those disks names the present members, so no question can help. Only the others can speak first.

| option | |
|---|---|
| The catalog always waits two seconds before it passes a shard | It stops the old rows, but not the elections, and so not the halt. |
| Present members ignore the claims of removed ones | They may be the ones that were rolled back ([044](0044-rollbacks.md)). |
| **A node stands for no election in its first two seconds** | Kept. With no leader there is neither a catalog to pass a shard nor a new entry. |

A frame from a peer that has had its two seconds, and has the same map, ends the wait. So a node that returns to a running cluster loses nothing, and the wait for the seeds has gone.
The catalog's leader now calls on a silent node of its map after two missed reports, where it waited for the grace period.

**The price.** A cluster whose nodes all start at once, or that has only one, serves two seconds after its start at the earliest.

**Left.** It is a bounded wait, and no proof. Former members that are cut off, or that neither the map nor any present node's `--join` names, still serve their old rows to a client that is given only their addresses.
The rule only keeps replicas from standing, which the exhaustive model allows at any time, so there was nothing to try there.

The two scenarios of the independent check that had failed now pass, as do the 124 others on rollbacks, stops, names and `recover` that were run again.
The last phase of `--turnover` lasts two seconds longer, so that the old disks have as much time to do harm as before.

**Found on the way.** `test_recover_keeps_the_replica_that_has_the_pushes` failed in 1 of 16 runs: the recovered catalog halted at once. A halted replica had heard of the new members, which ended it,
and had one more tick before its node forgot it. It told those members of its halt, under their history. That race is as old as halts. The simulator allows for a second `recover`, and so never showed it.
