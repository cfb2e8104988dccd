# 0058: What small steps cost with the link

Three nodes, three shards, on loopback. Packets are a node's, in and out, with the clients' and the bare acknowledgements.
They were counted on a loaded machine, in single runs of 5 to 8 s.

| a second | b37f62a | with the link | target |
|---|---|---|---|
| packets at rest | 170 | 102 | 120 |
| packets at 80 steps of 200 IDs | 3,230 | 578 | 800 |
| packets at 800 such steps | 7,200 | 3,452 | 4,000 |
| syncs at either load | | 63 to 67 | 100 |

Before [the entry node](../../docs/architecture.md#entry-nodes-and-turns) relayed the pushes, the two loads took 760 and 4,517 packets.
A relayed push waits for four turns in place of two, so its median acknowledgement went from 22 to 45 ms.

A profile of `small-steps` is flat now. A quarter of the time is the kernel's, outside the log's thread, and 15% is that
thread's. Finding rows, copying and allocating lead the rest with 4 to 7% each, and no function of the link has half a percent.

With 100 replicas a node, rest takes as few packets (94 and 129 in two runs), but 6 to 9% of a core on that machine. That is
every replica's tick and advance, 40 times a second, with no hot spot. Skipping idle replicas would be the next step.
