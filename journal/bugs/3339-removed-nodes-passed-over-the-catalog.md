# 3339: Removed nodes on old disks passed over a silent catalog

**Found by** the tester who reproduced the known limits.

**How it showed.** Three nodes that never held the catalog were drained, and booted from older disks while the others were paused. A new client read 1 for 2 in all their rows.

**Cause.** Probation ended after 5 s without an answer from the catalog, whatever the replica knew of its disk.

**Fix.** A replica whose disk is not proven current waits for the catalog without a limit, unless a majority of the voters are checked and it has caught up with them.
Until then it helps to acknowledge nothing, and its disk stays unproven through restarts. `model/src/probation.rs` refutes each weaker rule:

| Rule | What breaks it |
|---|---|
| Wait only if all voters have rebooted. | Two return on old disks to a third that was cut off before the move. |
| Keep the doubt in memory. | The process restarts, now with a mark that vouches for the old disk. |
| Only refuse to serve. | That third one leads, and acknowledges pushes with the help of the two. |

To wait after every restart would be simpler. But then a crash of one process, beside a dead node and an outage of the catalog, would stop a shard whose disks are known to be current.

**What remains, and why.** The former nodes may also have held a majority of the catalog. Then all that they hold and hear is as after a power cut, after which they must serve ([428](0428-former-members-out-of-reach.md)).
Or their marks have returned with their disks. Then all is as after a crash of their processes during an outage of the catalog. Only the simpler rule would stop that, at the price above.

**Tests.** `test_drained_nodes_that_never_held_the_catalog_serve_no_old_rows`, `old_disks_wait_for_a_silent_catalog_even_through_another_restart`, `one_replica_that_has_rebooted_serves_without_the_catalog`.
`a_shard_that_started_without_the_catalog_is_checked_when_that_returns` had demanded the old answer after a reboot. It now restores the marks too.

**Cost.** A shard whose majority has rebooted serves only once the catalog does. If a replica's process crashed during that wait, it again needed an answer from every other voter, until [3600](3600-an-unchecked-replica-recovered-twice.md).
The simulator had expected `recover` to name every shard that does not serve. It now expects it to leave such a shard alone, and judges that shard once the catalog is back.
