# 3602: A worker halted a cluster that had gone back on purpose

**Found by** the tester of the operator's tools.

**How it showed.** All volumes went back to snapshots from before an earlier `recover`, and `recover --force all` succeeded. A running worker's next request halted each group. So it did after a second return to the same snapshots.

**Cause.** A new history replaced only those that the disks knew. The worker's claims were of one that they had forgotten.

**Fix.** The histories of `--force all` begin eight runs of `recover` further on, plus an amount that grows with the clock. They list one ID that stands for every unknown history below that index.
A client's claim of such a history counts as an accepted loss. A node's still halts the group, since it has rows that the operator may prefer.

| Also considered | Why not |
|---|---|
| Excuse every unknown history. | A later, unwanted rollback across a `recover` would halt nothing. Later histories have higher indexes, whatever the clock says, so the bound never covers them. |
| Put the time into the history's ID. | The index must be higher anyway. A worker takes no map of a lower version, and new tables would get the IDs of forgotten ones. |

**Tests.** `test_no_worker_halts_a_cluster_that_has_gone_back_on_purpose` and `a_leap_disowns_the_histories_before_it_and_none_after_it`.

**Costs.** It needs no level: an earlier release carries that ID along, and halts as before. The tables' versions have room for 2,048 runs of `recover`, and `--force all` now counts as about eleven.
A worker can still halt the cluster once if the forgotten time had more than eight runs, or a `--force all` and another run, or if the clock went back. The clock's part wraps every 13 months.
