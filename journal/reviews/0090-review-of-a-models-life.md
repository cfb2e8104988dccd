# 0090: What a second reader found in snapshots, restores, writers and following

Each of these had a test that failed first.

| problem | choice | left out, and why |
|---|---|---|
| A table's rows expired while it was staged, so a restore that took longer than `expire_after` put part of a table in place, and reported success. | A shard does not age while it has such a table, as it already does not while pushes wait. | An age for each table would let the other tables expire on time, but it is more replicated state for a few minutes' gain. |
| A cut named 60,000 tables in as many bytes. They were thrown out, but the list kept its room in the log, so a train token took a node to 428 MiB of 256. | The list shrinks. | |
| The answers to small questions about a writer of 4,096 tables were all made at once, when their entries were applied. They took 220 MiB on one shard. | An answer's size counts towards what the leader lets into its log. | |
| The check for room was skipped whenever another restore had left staged tables. The next restore then filled the node, which refused pushes. | The check comes after staging, which frees those tables, and the exception is gone. | |
| A restore waited for the catalog for twice 20 s, whatever its `timeout`. | It uses its own. | A look at the nodes still waits 2 s for one that is paused. |
| A manifest whose key for an empty setting was misspelt passed its checksum, which is of what was parsed. | Unknown keys are refused. | A checksum of the bytes would fail the exports that exist. |
| A paused leader cost the cut a timeout of 5 s. | The other voters are asked after 100 ms, and the first request stays under way. With one of three nodes paused just before the call, the cut took 0.47 to 0.58 s in three runs. | A shorter timeout would take a second cut on a leader that is only slow. |
| `embedps.torch.load` loaded the dense half before the rows could fail. | A planner that reads nothing tries the names and shapes, then come the rows, and then the dense half. | A copy to go back to would double the dense memory. |
| `recover` returned before the map showed the new histories. | It waits for that, unless the catalog is down. | The follower still asks the shards, because it can meet a recovered one while the command runs. |
| A `recover` during a restore lost staged rows or writers' positions unnoticed, if the client sent that shard nothing more. Half a table was put in place, with success. | The restore asks every shard for its history before it loads, before the catalog's change and after it, and fails if one differs. | The catalog could drop staged tables when it records a new history, but a recovered shard serves before that. No check can keep a `recover` from falling just before the change. That is no different from one just after it, and the third check reports it. |

**The floor of 64 MiB stays,** though it passes a fifth on a node with under 320 MiB of rows. One step can change every row of a small table, so without it
no snapshot of such a table would survive training. The bound is there to protect the node, and the floor counts only as far as the memory limit leaves room.
