# 3861: A worker spoiled a return to volume snapshots

**Found by** a rerun of the case of [3602](3602-a-worker-halted-a-cluster-that-had-gone-back.md). It failed in one run of twelve: the catalog halted before the manual's last step, though the only worker made no call.

**Causes.** The first is that failure's. The others showed while reading, and were then staged.

1. A client fetches the map at most twice a second. A fetch that was put off outlived the nodes, and showed the client's claims to the restored ones.
2. If a worker halted a group between the plan and the orders, `recover --force all` gave up, because "the cluster has changed".
3. A node keeps reporting a claim that a client has shown it. It asked whether the history disowns that only on hearing it, so a claim from just before `recover` halted the new catalog.

**Fixes.** A fetch that is put off lapses when a connection breaks. `--force all` goes on after a halt that only clients have caused, since it gives up their claims anyway. And both the node and the catalog pass over a client's claim that is disowned.

A worker that makes a call before the last step still halts the cluster, as it must: until then nothing tells this return from an accident. One run of the command now ends that.

**Tests.** `a_client_without_calls_asks_no_restarted_node_for_the_map`, `test_one_run_is_enough_if_workers_halt_the_cluster_before_the_last_step` and `a_claim_that_a_client_has_shown_before_a_leap_halts_nothing_after_it`.
The test of 3602 again demands a healthy cluster before the last step, and runs the command once.

**Cost.** A worker without calls learns of a new map, or reveals a rollback, only at its next call.
