# 4890: A second reading of the round's changes

A reader who wrote none of them read the changes since 077064c1: first for losses, wrong answers and the upgrade from 0.4.0, and then each test that was changed.
The snapshots' code and `Checkpoints` had other readers. The findings come from reading, and none was reproduced.

## Faults

| Finding | Outcome |
|---|---|
| The chart's job could remove pods that held voters of the catalog. It skipped the drain if `status` showed no replicas on them, and that count leaves the catalog out. A job that restarted near the end of a drain was enough. | Fixed: it always drains. No test restarts the job there. |
| A held pull also waited for pushes that were made after it, and its timeout began anew meanwhile. So one thread's pushes could hold another's pull for as long as an overload lasted. | Fixed, with a test. |
| A forced replacement of the StatefulSet, or `kubectl apply` over the manifest of 0.4.0, stops all pods but one until the job adds them again. | Open. The docs warn of it. |
| A job that restarts claims the StatefulSet again, also if a newer one has overtaken it. Helm deletes the older job, but a tool that does not prune leaves it, and it may then set its own number of pods. It still drains first. | Open. |
| The catalog keeps a name's highest ID. After all shards were emptied or refilled, theirs are lower. If the name is forgotten again, and its next job pushes before a shard has passed that tombstone, the sound writer is blocked. A `finalize` in the middle of `forget_writer` opens the same short window. | Open. It is a refusal, and another `forget_writer` ends it. |
| `recover` merges the other line's tombstones without their IDs. | Open. Those names have the protection that they had before [4860](../decisions/4860-refusals-for-the-last-wrong-answers.md). |

## What was looked for, and not found

- **A tombstone that blocks a sound writer in the usual cases.** A restored name takes its ID from the shard's list of forgotten ones, and a refilled shard starts at the map's version of the tables.
- **A stale table from a follower of the catalog.** It answers under a proof that began after the request, and a client never takes an older map than it has.
- **A wrong order of stripes, or a lost wake-up.** One thread at a time has a stripe, and takes it through the jobs in order. Each response is followed by a wake-up of its writer.
- **Another timeout without an end.** A pull's begins anew at most once for each shard's rows.
- **New fields that reach 0.4.0.** Three nodes were upgraded one by one from a real 0.4.0. At each stage and after `finalize`, workers of both releases pushed as a named writer, read the exact sums, and forgot the name.
- **A loan or a bound on sockets that loses a push.**

## Changed tests

These are weaker than before.

| Test | How |
|---|---|
| `test_the_manifest_cannot_be_applied_over_one_that_named_the_number_of_pods` | It is gone with its guard, which is the third fault above. |
| The second test of `test_parking_before_finalize.py` | `recover` now raises every node's floor, so its last check would pass without the shard's own guard in `group/doubts.rs`. That guard is kept for the command of 0.4.0. |
| Seed 8002393 of `--upgrades` | It is no longer expected to fail. But the fix is a reason in the log of `node/peers.rs`, which the simulator does not run, so its pass shows nothing about the fix. |
| The heavy test of empty sections | Its push is now refused before the log, so it no longer bounds the memory of applying one. It is stricter about the answer. |
| The stories in `bursts.rs` | Their pushes no longer skip shards. Their checks are the same, and no seed's workload has changed. |
| `test_a_walk_that_only_passes_a_collection_leaves_its_clipping_alone` | It lost the walk by `named_modules()`, since clipping after that now raises. The changelog has the step. |

These are as strict as before.

- The two stories in `tables.rs` and `upgrades.rs` run this release on the nodes, at the same level and with the same checks.
- The simulated operator obeys one refusal, and fails on any other as before. Recoveries that old nodes carry out are no longer simulated, since the command refuses them.
- The judge overlooks a report of doubt about a merged push after a rollback, but still requires its saved half to be there.
- `test_helm.py` has every other check of the manifests, on a real API server.
- `test_monitoring.py` leaves out the two series of backups, which `test_schedules.py` reads.
- `test_disk_admission.py` has lost a wait, and so is stricter.
- The tests of relief only gained cases. Of the client's tests of crowds, one waits a turn longer, as the client now does, and one now applies only beside old nodes and has a twin for new ones.

## Docs

The changelog had two doubled entries, and two new ones under 0.4.0. The limits still said that unread bytes have no bound. No file names the machines or tools that we worked with.
