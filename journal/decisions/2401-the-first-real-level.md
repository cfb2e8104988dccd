# 2401: The first real level

**Problem.** [Levels](1812-levels.md) had only been tried between two builds that differed in no message. Level 2 adds
[a setting](2400-state-in-bfloat16.md) to a table's definition. Every worker's map lists every definition, and release 0.3.0 cannot decode that setting.
So one such table would have stopped all old workers. Only the right-hand column was built.

| question | rejected | chosen |
|---|---|---|
| What is an old worker told of such a table? | Nothing. Its snapshot of all tables would silently lack one. | That its state is float32. Clients get and give state in that form anyway, so all their calls work. |
| Its snapshot then says float32. What does a restore make of that? | A float32 table. It might not fit, and new workers would get a conflict. | The replaced table keeps its form of state, if nothing else differs. That also suits a checkpoint from before a conversion. |
| Who refuses such a table before `finalize`? | Any node. One that lags would refuse just after it. | The catalog's leader. Other nodes decline, and relay nothing. |
| What if that leader runs 0.3.0? | Send it anyway. It would close the connection at each retry. | The client knows the node's levels from the handshake, and refuses in its place. |
| Which format has a manifest? | Always a new one. After a rollback, no recent snapshot would load. | A new one only with such a table. |

**What I guessed wrong.** I took a cluster that begins at level 2 for the easy case. But no empty node had ever had to raise its floor, and it dropped
frames while it synced that. Among 200 nodes the next call comes 3.5 s later, and a story's `init` made a second cluster on that node. A node without a map no longer waits,
since its log keeps the floor before anything that it could promise.

Each new shard now logs its level, so every seed of the simulator takes another course than under 0.3.0.

**Evidence.** `embedps-sim --upgrades` founds its cluster at level 1, and its workers ask for such a table from the start. Its disks fail a run if one reaches them below the floor.
That table has Adagrad with `lr` and `eps` of 2^80, which counts as exactly as SGD while its state is rounded at random.
After a real upgrade from 0.3.0, that release's worker trained and altered such a table, and its snapshot, export, import and follower read or wrote it.

**What stays.** A restore of 0.3.0 reads the cluster's own map, so it is refused after `finalize`. A job that loads a checkpoint when it restarts must be upgraded first.
