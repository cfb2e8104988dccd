# 4450: A second reading of the changed tests, two decisions and the docs

A reader who wrote none of the changes since release 0.4.0 read every old test that they changed or removed, outside `tests/pytorch` and `tests/planted`.
It built nothing, so it ran only Python tests, and its verdicts on Rust tests come from reading. It read the client's tests of crowds before they were merged.

## Two decisions, and a fault in each

Both were found by reading, and then shown on real processes, each with a control. [4460](../decisions/4460-three-late-fixes.md) has the fixes.

**A drop can return while a shard still serves the table.** [4280](../decisions/4280-calls-carry-ids.md) takes a shard that gives the caller no answer for a second as one that serves nobody.
But silence towards one client shows nothing of the kind. The test cuts a shard off from the catalog, and pauses it during the drop. The drop returns, and afterwards a worker's push is acknowledged and its pull has the rows.
By the same code, no pause is needed if the caller is on the catalog's side of a partition and the workers are on the shard's. Release 0.4.0 raised there, since it passed over a shard only if its nodes refused connections.
No row that was meant to stay is lost, and a new table of that name gets none of these pushes. But a job trains on a table that is gone, and is told that its pushes are saved.
Bringing the old rule back would narrow this to a shard that is stopped during the drop and returns cut off. Ending that too takes a lease from the catalog, which would stop running workers whenever the catalog is down.

**A train token can drop a frozen table that has taken a copy's place.** A follower's copy is known by the draft's name among its former names ([4320](../decisions/4320-copies-that-appear-whole.md)). A swap exchanges former names, and a restore inherits them.
So pretrained rows with a rate of 0, which the owner swaps into a copy's name, count as a follower's, and a train token's `drop_table` succeeds. That token could always delete any table's rows one by one, so the new harm is small.
The follower itself also checks its record of that very table, and so leaves it alone. The mark should be bound to the table's ID.

We found no way to another team's table. A token with a prefix never reaches this rule, since it may manage its own tables anyway, and one without a prefix was never confined.
A request for a version that the node does not have either waits or can have no effect. A draft cannot take a name that is in use or reserved, and a swap's partner must have a draft's name.

## Tests whose strictness we restored

| Test | What was eased | Now |
|---|---|---|
| `test_a_reader_does_not_go_back_to_the_table_that_a_restore_had_replaced` | Its reader opened the table again after the restore, and `TableRestored` was no longer asserted. | A second case keeps the restore's line, with the old handle and both old assertions about it. |
| `test_the_alert_fires_while_shards_have_two_replicas` | The shards had 15 s to lose a voter, and then got a further wait. | The wait is gone. Both cases passed at a load average of over 100. |

## Tests that are weaker, and that we could not run

| Test | What was eased or dropped |
|---|---|
| `recover_keeps_a_learning_rate_that_only_the_shards_know` | It was removed with the merge, and that rate can now go back. No test shows what `recover` does about a rate after the maps have forgotten where they parted. |
| The simulator's workers, for `--alterations` and drops | They send one record for the version in their own map. One that is out of date ends with no change, and the client's loop that chooses again and repeats a call is not simulated. |
| The simulator's `start_anew` | It runs the real command and crashes it, which is stricter. But it allows four runs even without a crash, excuses "halted again" and "still no service", and checks only the first plan against the groups that were lost. |
| The simulator's disasters beside splits | An interrupted run now excuses the losses of every planned restart, and not only of those that it carried out. |
| The simulator's checks for stray replicas and abandoned children | After any `recover` or rollback, files that raise an alarm pass for the rest of the run. So a needless alarm goes unseen there. |
| `assert_whole_sets` and `settle_on_distinct_hosts` | A catalog of five is exempt from replica sets, so nothing bounds how many new partners it gives its nodes. The second takes the number of seats from the plan that it checks. |
| `recover_brings_back_no_table_that_has_a_tombstone` | It moved from level 2 to level 3, so levels 1 and 3 are covered, and 2 is not. |
| `the_heirs_to_all_shards_of_a_dead_node_*`, and `thousands_of_clients_together_probe_*` | If a new leader does not announce itself, the limit among 3,000 clients rose from 7 s to 31 s, and the second test lost its 6 s for that case. With the announcement, both are far stricter. |
| `no_copy_joins_a_push_that_still_waits_for_a_slow_link` | The shard had 1,500 ms to save a push before a copy might be sent, and now has 490. |
| `former_members_that_can_read_nothing_*`, and `a_replica_keeps_lost_pushes_that_are_older_*` | These open bugs asked for a halt, and now pass with an alarm. That is the rule that was asked for, but the shard still serves without those pushes. |

The other changes are as strict as before, or stricter. Most name a line with `--keep` or adopt a parked table, and then assert the same rows. Those that open a table before the catalog's outage follow a promise that was given up on purpose.
Each sleep that became an event waits for what its comment named. The exception is `settled_leader`, which no longer leaves a cluster idle for 3 s if the preferred node leads already.

## The docs

The guarantees said that a drop returns only once every serving shard has it, that every client goes on after `recover`, and that a follower's copy always goes with its source. The guide to securing said that a train token drops no table.
We corrected those. Several wrong answers that the authors had left open stood only in the journal or nowhere, and are now in the README or in `docs/limits.md`.
