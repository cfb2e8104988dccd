# 0105: Three thousand workers share one allowance

> **Partly superseded** by [4340](4340-a-late-request-costs-the-same.md) and [4500](4500-grants-for-a-node.md), which replaced the probes and timed resends. A client's patience still grows with the crowd.

**Problem.** On 256 machines, 3,000 workers with a step every 10 s [kept a replica set down](../measurements/0082-on-64-and-256-machines.md), although that is the load of 30 ordinary ones.

**A cheaper copy of it.** 40 servers with 128 shards, and 3,000 workers with a quarter of the IDs, give each server and each worker's machine the same messages. That needs 64 one-core
machines. Each try below is one run there, and the captured packets of the saturated nodes chose the next.

| change | skipped steps | errors | median acknowledgement | pushes sent again |
|---|--:|--:|--:|--:|
| probes limited by the number of clients, acknowledgements bundled | 871 | 890 | 64 s | 449,000 |
| a push is late only after half of that period; sessions open through the entry node | 2 | 0 | 41 s | 130,000 |
| small parts share an offer | 125 | 1,584 | 98 s | 756,000 |
| copies wait five periods, and offers have four times the room | 0 | 0 | 0.1 s | 9,300 |

**Guessed wrong.** Journal 082 blamed probes, by the count of packets alone. With probes limited, a node still handled 16,000 packets a second. They were offers, `Busy` and copies.
A leader had room for 1,000 offers, and turned the other clients away. Those whose offers it kept took them for lost, since only a probe tells of a backlog, and one probe now
served several shards. It granted 629 pushes a second and saved 26. The single runs do not show that shared offers help. They stay because they make a part cheaper the longer the backlog is, which is
what the collapse lacked.

**Choice.** The node says how many clients it has, and every impatience of a client scales with that (`crowd.rs`). The alternative, a budget that each client earns, bounds nothing when
thousands spend theirs at one node. Read tokens do not count towards a trainer's crowd, so they cannot slow its failovers.

**The start.** Each client called every seed a second time, to compare their clusters, and gave up on that after 500 ms to call again. A seed was saturated for 16 s. Members are now compared
at a random time within a minute, and it is 5 s. `LatestMap` had ignored the client's version, so each table that a worker opened cost the catalog's leader a whole map.

**A reader's find.** A probe names one shard, so with one in 6 s a worker whose window was full took 96 s to find the heirs of a dead node's 32 shards. Shards without a leader now
take turns, and one new leader releases the other questions (`24f682a`).

**The price.** Among 3,000, a worker that only pushes notices a hung leader after 3 s, and may need 6 s more to find the next.

**Found by a second reader.** A probe names the leader of one shard, and the first shard to ask got it. So the 32 shards of a dead node took 96 s to find, and shards that stayed
without a leader kept another's from being found at all. They now take turns, and one new leader lets the rest ask at once. That was not measured again on the 64 machines.
