# 0850: An upgrade from a real 0.2.0

Nobody had tried one since the fixes began. So 0.2.0 was built, wrote data with its own Python package, and was upgraded by the [instructions](../../docs/upgrading.md). Each case ran once, with real processes on one machine. **No row was lost or changed, and no batch counted twice.**

**The data.** Eight tables: all five optimizers, weight decay, float16, a lifetime, deleted rows and a changed rate. Two named writers pushed numbered batches.

**The checks,** after each upgrade of the first table below:

- Rows and optimizer states that were at rest equal 0.2.0's export bit for bit, and the definitions are the same. After a clean stop with no move under way, so are all other rows and the writers' positions.
- Each writer resumes at or after its last acknowledged batch, repeats 20 and goes on. The rows then equal those of an undisturbed run bit for bit. The float16 table rounds at random, and was within 0.004.
- An ID that 0.2.0 had seen once is admitted at its next push. `verify` passes, and a further restart changes no row.

| Cluster | Cases |
| --- | --- |
| 3 nodes | Stopped; killed under load, also with a small log limit; killed with the marks erased; one node absent, or given up, that returns later |
| 5 nodes | Stopped; killed with 5 replicas; a drained node, listed or not; a dead node; killed during a move, and after a restore |
| After `recover` | Regrown, and with one replica left; on disk and in memory |
| Memory mode | Stopped, with the marks erased, and during a move |

| Other case | Result |
| --- | --- |
| One node; `embedps up --data` | The same rows. |
| Killed during a restore, or a snapshot | The same rows. The restore's memory is freed, and both can be run again. |
| Memory mode, all killed | The shards refuse. `recover` starts from 0.2.0's checkpoints, and the writers go on from there. |
| Marks | With them two of three nodes serve alone. An old disk beside its newer mark does not. |
| A log of expiry, admission, deletes and changes of the rate | The new program replays it to the same bits, also on a node that had missed it. |
| Lifetimes | A stop that outlasts one expires no row, and expiry goes on. |
| No room for more writers | The same positions, also after a restore. |
| At the memory limit, 64 to 256 MiB | The same rows. With 55 MiB of rows in 64, `status` asks for a higher limit, as the changelog says, and all load with it. |
| A follower's copy, and a cursor of `changes` | Both become level, and lose the rows that were deleted meanwhile. Swapped addresses are refused. |
| Snapshots and exports, whole and in parts; a checkpoint of `embedps.torch` | The same rows, and but for exports the same positions. A snapshot taken under load had writers of unknown position, as [documented](../../docs/snapshots.md#a-writer-whose-position-is-unknown). |
| Old and new clients, commands and nodes together | Each says which versions differ. A node that was upgraded too early catches up. 0.2.0 refuses an upgraded folder. |

**Found.** The instructions begin with a backup, but at its memory limit 0.2.0 gives every snapshot up, even with no pushes. Exports work. The docs now say so.

**Not tried.** TLS, S3, Ray and Kubernetes, a full disk, and a checkpoint of several ranks. The runs are no part of the tests, since they need the old program.

## Again, on ba19db3

Of those cases, 32 were repeated on a busy machine, with the same checks. **Again no row was lost or changed, and no batch counted twice.**

- Three and five nodes, stopped or killed, on disk and in memory: with the marks erased, with an absent, dead or drained node, during a move or a restore, and after `recover`.
- Every line of the second table, but for a snapshot that is killed.

As before, 55 MiB of rows in a limit of 64 loaded only once the limit was raised. Of five exports of clusters that 0.2.0 had filled until it refused pushes, four did not fit a new node with the same limit, and `import` said so.

**A new user.** In a fresh clone of that commit, `make demo` built the program in 9 minutes on that machine, and ended with "promises kept". No step failed, and none waited over 9 ms.
