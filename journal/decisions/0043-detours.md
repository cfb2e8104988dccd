# 0043: A worker that cannot reach a leader goes through a follower

> **Superseded** by [0066](0066-entry-node.md). The entry node now relays these pushes.

**Problem.** The outside check cut one worker off from one node. Its pulls went to the other replicas. But that node still had its majority, so no
election came, and the worker's pushes to its shards waited until the link was back. The promise is that a shard with a majority serves.

**Choice.** Followers could already pass tiny pushes on ([031](0031-fan-out.md)). Now they also pass on large ones, sessions, and most calls to the
catalog. A client takes that *detour* when it has no connection to the leader, and a replica still names that leader a second later
(`client/src/core/detour.rs`). A relay is only part of the network, so nothing about exactly-once changes.

| when to take it | |
|---|---|
| after 2 s of silence | Built first. Two older tests failed: behind a slow link or a paused leader, it only adds copies. |
| **when the connection has failed** | Kept. The kernel can tell a dead way from a slow one. A client's connection now fails after 4 s without confirmation, and not 5. |

**Measured** in network namespaces. The longest wait for an acknowledgement was 1.1 s where connections were refused, and 4.2 s where packets were dropped.
Before, it was as long as the cut. So in the second case the worker still stalls once, for about 2 s.

**A reviewer** found that a relay that is paused can deliver a request at any later time, so that an old *creation* brought back a table that had been
dropped. Creations are not relayed, and need a connection to the catalog's leader. The reviewer also found that on a long way the client changed relays
every 30 ms, with 2,900 copies in 3 s. The simulator had never timed out a connection across a partition; three seeds in seven now do.
