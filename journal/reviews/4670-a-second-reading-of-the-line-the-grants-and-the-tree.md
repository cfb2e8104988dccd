# 4670: A second reading of the line of pulls, the grants and the tree

A model that wrote none of this round's code read it for losses and wrong answers. It ran nothing, so every finding comes from reading alone.
It found no loss and no wrong answer within the fault model. It did not read the PyTorch modules, the placement's prices and relief, or the client's window of pushes.

## Findings

**An `alter` copies tables without the lock.** The lock `DIVIDING` has moved from `restripe` to `divide_if_large` ([4630](../decisions/4630-stripes-without-a-stall.md)), and `restripe` has a second caller.
A striped table's `max_rows` changes to or from one that gives each shard at most eight pools, which hold up to 16 MiB. All shards apply that entry at about the same time, and each copies its table into one store.
They did so one at a time, and now do so on all threads at once. That is the pattern that once took a node with a limit of 96 MiB to 113.
It is certain that the lock is not taken, but the overshoot is not measured. Taking the lock before `restripe(0, …)` would end it.

**A removed replica's checkpoint can go without the usual question.** In memory mode a checkpoint is erased only once the members have answered `may_do_without_checkpoint`.
`bury` now skips that if the node knows of no file ([4651](4651-what-new-seeds-found.md)). It needs `Fate::Removed`, so a majority holds every push, and no acknowledged push is lost. But the delete can hit two files:

- The first checkpoint whose finish is under way, as intended.
- An older one that could not be read. Its log is given up, and a new replica takes its place and holds its pushes. `clear_record` then forgets the failed read, and the file stays.
  If that replica is dismissed before its own first checkpoint, `bury` sees no file, and deletes this one. This sequence is likely, but was not run.

Either matters only if the voters have no checkpoint of their own and most of them then crash, which memory mode does not survive. `recover` would then lack this file.

**A checkpoint's age restarts with the process.** So a node that restarts daily and logs little never rewrites its rows, and deleted values stay. The docs had said "at least daily".

**An old announcement can overwrite a newer one.** A routine one waits in the tree for up to a period, an urgent one passes it, and the roster keeps whichever comes last.
The catalog then has older sizes until the next. Changes of members always go directly, so nothing is lost.

## What holds

| part | why |
|---|---|
| a pull that waited | It is checked against the lease, the epoch and its claims only at its turn, with the clock read then. |
| a redirected pull | It is a plain `Busy`. The next copy has the same claims, and its replica checks them as usual. |
| a copy from a 0.4.0 worker | It takes a waiting pull's place only if serial, epoch, shard, claims, tables and keys are equal. |
| a cancellation | It removes one ID of its own connection from the line, and has no answer. Slices and rerouted parts get new serials. |
| bundled acknowledgements | A bundle only delays responses that a leader has made already, and a refusal releases it. |
| rarer checkpoints | Only their start has moved, and not the trimming. The log that they wait for is the node's, and at most half its span, so a quiet shard cannot fill the log. |
| stripes | A table that stays undivided gives the same rows, and tries again at its next push. |
| the tree | It forwards notes unchanged, and drops those that it has held for a period. A report that may show a rollback also goes directly. |

## The changed tests

- **The alarm for a damaged seal** ([4621](4621-three-failures-of-checks.md)) is allowed, not demanded. Nothing ever clears `unsealed`, so that node's unconfirmed alarms for that shard
  are excused for the rest of the run, even after a sound checkpoint has replaced the damaged one. That is a little wider than the entry says. The checks of erasures are unchanged.
- **The drain's test** only waits longer before the drain, and asserts the same. The needless refusal that it avoids is now a known issue.
- **Counting only unsent bytes** changed no test.
- **The checker's `recover`** is stricter: the writer must end by itself and without an error, which it does when it is fenced.
- **`no-majority`** only waits for one more worker.
- **The upgrades** try one refusal before `finalize`, where they tried two, and no longer start from 0.3.0. [4640](4640-breaking-the-tree-the-grants-and-the-upgrade.md) says so.
- **`crowd-no-majority`** is excused for any break of P17, however late the push raises. `crowd-dead-majority` has no excuse, and covers the kills.
- **`planned-reboots-memory` would miss a node that is not taken back.** It runs `drain --undo` itself before it waits for health, so only the exit code speaks for that half of P78.
  `tests/operations/test_planned_reboots.py` does check that replicas return.
