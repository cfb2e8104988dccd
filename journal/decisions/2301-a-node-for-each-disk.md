# 2301: A node for each disk

**Problem.** A node has one folder, and on disk its log is the limit. A machine with four disks needed RAID, or four hand-written services whose default memory limits summed to 320%.

| option | verdict |
|---|---|
| One log striped over several folders | A node would have to tell a missing or old disk from the others, which adds a case to each rule on rollbacks. One failed disk would still take the whole node. |
| Several nodes in one process | The memory gauge and the CPU's effort are those of the process, and a failed sync ends it. |
| `--nodes N` in one folder | Nodes that share a disk each count all of its free space. Nothing shows that one node's threads are the limit ([1752](../measurements/1752-large-servers.md)). |
| **A process for each `--data`** | Chosen. It adds no rule: placement already keeps a shard's replicas on different hosts. |

The first three were only reasoned about. The gain in throughput is unmeasured, since our machines have one disk each.

The command restarts a node that ends while another runs, because its own supervisor sees nothing of that. When none runs it ends with an error, so a wrong option is not retried for ever.
