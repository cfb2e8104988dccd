# 0031: One message for each replica set

> **Superseded** by [0066](0066-entry-node.md), which chooses one entry node for each replica set, and by [0056](0056-link.md), whose turns do the pacing.

**Problem.** A step of 16,384 IDs over 600 shards is about 18 rows a shard. A client sent a pull and a push to nearly every
node, and a leader began a round of replication, three syncs and eight messages, for almost every push.

**Options.**

1. *Pace:* when many clients push, small pushes enter the log together, every 12.5 ms.
2. *Gather:* a pull goes to one node of each replica set, which answers for all the set's shards in one write.
3. Put all of a set's leaders on one node. Not built: a leader sends each gradient twice, so that node would send twice
   the mean, and the network is the limit.
4. *Relay:* leaders stay spread, and one member of the set passes the pushes on. It holds their acknowledgements for the
   client's next pull, which goes to the same node. By arithmetic, servers send 22% more bytes.

For each step, on loopback on a busy 32-core x86 machine, one run each. Other changes lie between these commits too.

| | before (11b8f0a) | 1 and 2 (6eff227) | and 4 (c30632e) |
|---|---|---|---|
| 128 nodes, 512 shards: the client's messages | 262 | 171 | 87 |
| its CPU, ms | 34 | 25 | 24 |
| 60 nodes, 60 shards: the client's messages | 121 | 81 | 41 |
| its CPU, ms | 7.1 | 6.1 | 4.3 |
| 12 nodes, 12 shards, 100 workers: a client's packets | 48 | 32 | 12 |
| a server's messages | 8.8 | 2.1 | 1.4 |
| its packets | 13.8 | 2.7 | 2.8 |
| its CPU, µs | 540 | 167 | 176 |

**Choice.** 1, 2 and 4, each only for small parts, so the standard job takes none of these paths. Pacing is the servers'
gain. Relaying saves servers no CPU on loopback, where packets are cheap. It is kept because it halves what a client
sends, and so what the servers receive. Its bounds, 12 nodes and 12 KB for each leader, are estimates. It adds up to about
100 ms to an acknowledgement, which no worker waits for.

A relay is treated as part of the network, so it needs no new argument for safety, with one exception: its numbers for
connections start again when it restarts, so an answer names the process that it is for.

**What broke.** 3,000 clients that pulled at once from one shard, on nodes with one thread and too little CPU, got almost
nothing. Every replica declined as not fresh, and each pull was sent 17 times. The sockets that carry proofs waited in one
queue with the clients' sockets, and the retries kept it full. Now the control lane runs ahead of clients
(`node/express.rs`), and a client probes a connected node less often. The benchmark's own threads got a lower priority in
the same step, so the share of each is not known. The same job then had no error.

Reading the client for the same pattern, load that causes more load, found four more. They were fixed without being seen to fail:

- Parts of a wide pull were called late while their answers queued for the client's own core.
- A late push made the client ask two nodes who leads, every 30 ms, for each of hundreds of shards.
- News of each node woke every task, which is quadratic when hundreds of connections change at once.
- A seed that was slow to send the map was asked for it again every 200 ms by every client.

**Not cured.** With 300 nodes starved of CPU on one machine, a client sent 440 messages a step where 200 would do, and fell
far behind. The likely cause is that hedges around a node that ignores a probe have no budget.
