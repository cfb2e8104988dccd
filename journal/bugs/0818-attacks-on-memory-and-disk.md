# 0818: What was tried against the memory limit and the disk

Entries 440 to 449 left three suspicions. Each was tried with real processes. In the first two, the kernel held each node to a quarter more than its `--memory-limit`, as the default does, and killed none.

| suspicion | tried | came of it |
|---|---|---|
| races across leaders | Six or seven workers added Adam rows in int8 to three nodes of 64 to 256 MiB, half or 93% full. Tables were dropped, and in five runs of six nodes were paused or killed every few seconds. | At most 89% of the limit. |
| buffers that are not summed | Up to 20 workers pushed parts of 0.2 to 14 MB to rows that exist, and pulled, on nodes that were 93% full, with 1 to 100 shards. Nodes were paused, killed, stopped or wiped, and workers paused. | Three nodes: at most 62 of 64 MiB. Seven nodes with five replicas: 108 of 128, but 69 of 64. |
| the same | One large push of new rows to a node with hundreds of replicas. | 82 of 64 MiB, without the kernel's limit. Mended in [816](0816-rows-were-promised-what-buffers-had-taken.md). |
| postponed checkpoints | For 50 s, tables of 47 MiB replaced each other on disks of 420 MiB: with all nodes up, one away, one wiped, and in memory mode. Then all were restarted. | At most 277 MiB of disk and 89 of memory, and no push waited half a second. Memory mode: [817](0817-checkpoints-put-off-for-good.md). |

**What was left open,** and is mended in [896](0896-large-buffers-that-nobody-summed.md). The 69 of 64 MiB. The rows did not grow, so it is buffers. A node refuses pushes 8 MiB below that limit, which is two parts, and several leaders can each be sending it one. That this is the cause was not proved.
No fix was tried. Smaller parts for small nodes would refuse pushes that work now, and a bound on reading from peers could hold up their heartbeats.

**Test.** `test_the_buffers_of_a_nearly_full_node_together_stay_within_the_least_limit`.
