# 5050: A newcomer's trial of 0.5.0

A model that had not seen embedps followed the README and the docs, and read no source until the cluster's tasks were done. No outside user took part.
All nodes ran on one machine that was heavily loaded with other work, and each task was tried once. The cluster's tasks ran on builds ab0fc2c0 and ec1c8083, and `Checkpoints` on cd35156a.

It found no loss and no wrong answer. Four steps did not work as written, and the docs were changed for each.

## What was tried

A worker added 1 to 500 rows in each step, and at the end compared the rows with its count of steps.

| Task | Result |
|---|---|
| Start three nodes, kill one, grow to six, split 12 shards into 24, and shrink to three | All 2,333 steps counted once. The longest took 236 ms, and `verify` found the replicas identical. |
| Upgrade a running 0.4.0, with one node rolled back on the way, finalize, and replace a dead node | A worker of 0.4.0 went on throughout, and all its 396 steps counted once. An early `finalize` was refused, and a snapshot of 0.4.0 was restored afterwards. |
| Kill the `torchrun` example twice | It resumed at the rows' step 287. With three ranks instead of two and a step half pushed, it warned and went back to step 400, as the table of `resume()` says. `--roll-back` ran too. |
| The Python blocks of ten pages of 0.4.0, and its examples `life` and `movielens` (one seed) | All ran unchanged on the new package. |
| The `torchrun` example of 0.4.0, killed under 0.4.0 and restarted under 0.5.0 | It raised at the 33rd replayed batch. The upgrade page has that step, and with it the job finished. |
| `make demo` in a fresh clone of 9dc15db9 | It built in 12 minutes at low priority, and kept the promises. |
| `make wheel` there, and the wheel in a new environment | It built in 6 minutes. Outside the checkout, the worker's steps counted once, and `embedps bench --rows 200000` kept the promises. |

Not tried: Ray, Kubernetes, containers, TLS, S3, `recover`, and most shell blocks of 0.4.0's pages.

## What did not work as written

| Step | What happened | Change |
|---|---|---|
| "Start a node. Run `embedps drain OLD`." | The drain came before the new node had joined, and was refused with "add a node first". | The steps now wait until `status` lists the node. |
| Run the pages' examples in order, on one cluster | The page on tables raised `TableConflict` for `tags`, and its `items` clashed with the README's. The test of the examples misses this, since it drops all tables between pages. | Those tables have other names. Eleven pages now run in order on one cluster. |
| "Replicas move to them by themselves." | Four new nodes stayed empty while a killed node was within its grace period. | The page says so. |
| `embedps bench` with its default table | It used up the free disk with its 16 million rows, failed with a clear error, and removed its files. The benchmark's own README warns of that, but had not been read. | The list of commands now gives the size. |

One upgrade step worked, but looked as if it had failed. A job that moves to `Checkpoints` must load its old checkpoint itself, and `resume()` gives the same warning whether or not it has.
Without that load, the dense layers start untrained on trained rows. The step now says both. An error, or a way to adopt the old checkpoint, would be safer than a warning.

## Where a push waits

From the guides, `push` waits for one reason: a shard has yet to acknowledge 16 of the worker's pushes to a table. The acknowledgement then waits for a leader, and for two of three disks.
The architecture agrees, and adds two reasons that block the call: the window's bytes, and a shard that stays overloaded. The client's reference had both, and "How it works" now links to it.
This was no blind check, because the architecture was read before these lines were written.

The table of 21 gates can be followed, but six rows needed a second reading and were rewritten. So was the sentence on how a later gate reaches the caller.

## What needed a second reading

- **Words that were used before they were explained:** a writer's *position*, *memory mode*, a *parked* table, and the states `down`, `dead` and `DEGRADED` in `status`.
- **Sentences with an unclear subject:** "Their old release stops working", "`recover --from` can tell more from it", and "a swap can hit a table".
- **A missing reason:** why a reboot is riskier than a restart.
- **One real misreading:** `most=` of `Checkpoints.offsets` was taken for a limit on the whole batch. It is a limit for each partition.

Left as they are: the known issues about zones and votes, and the fine print on expiry in the guarantees. They are hard to read, but no task here needed them.
