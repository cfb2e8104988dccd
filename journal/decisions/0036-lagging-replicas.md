# 0036: Two reasons why a replica never caught up

**Problem.** Three findings were open, and I had taken them for one bug in the log's bound.

1. In seed 139994 of the simulator, a follower stayed ten entries behind after all faults had ended.
2. With a log of 4 MiB and one shard without a leader, other shards were copied anew without end ([018](0018-checkpoint-deadlines.md)).
3. On saturated links of 100 Mbit/s, a rebuilt replica stayed behind until the load ended ([033](0033-copy-pace.md)).

**A heartbeat sent entries** (1 and 3). When the window to a follower is full, raft-rs frees one place with each heartbeat.
Our window shrinks from 16 to 2 when confirmations stop ([026](0026-overload.md)), so after lost appends nothing was sent for
14 heartbeats. And where appends were only slow, each heartbeat added up to a megabyte for each shard, often a copy of
what was still queued. Now the leader sends an empty append behind the others, as etcd does, and the answer says whether
they arrived (`replica/losses.rs`).

**A timer stood where bytes were meant** (2). No checkpoint frees the uncommitted entries of a shard without a majority, so
they are written again at the log's end. That was done at most every two seconds. A node that logs more than its bound in
that time was full for most of it, dropped its other shards' appends, and fell behind their leaders' logs. Now they are
written again whenever half the log's span has passed. So this was no matter of tiny logs: 16 MiB only hid it at that load.

**Measured** in network namespaces on one machine that had other work, under the outside check's load:

| | before (58d8687) | after |
|---|---|---|
| five nodes, 4 MiB of log, two shards of eight without a leader for 100 s: copies, one run | 216 | 3 |
| three nodes on 100 Mbit/s, one rebuilt while nodes are killed: healthy after | 11 s once, and twice not within 90 s | 5, 27, 33, 38 and 46 s |

On a quiet machine, three alternating runs showed no cost: 1,115 to 1,225 server ns a row against 1,076 to 1,424.

**Two more, from the next outside check.** With more load on those links, copies started over hundreds of times.

- A copier asked anew after two seconds, under a new nonce, so a parcel that took longer never counted. A repeated request now keeps
  its nonce, and the patience follows the last parcel's time.
- After `recover`, nothing slowed the sole voter. It outran its learners, and saved pushes on one disk until the load ended. It now
  holds pushes back while its best learner is far behind and still moving. That scenario then healed in 14 to 19 s. My first bound
  ignored the size of the log, and changed nothing there.

Of the check's five scenarios that had not healed within 90 s, three did afterwards (one run each). In the other two a majority keeps
up, and one or two replicas stay behind until the load falls.

**The price** looked high. In memory mode, after a node was slowed for 3 s under 1.8 million rows a second, its replicas were back in 2.5 to 5.1 s,
against 0.8 to 2.2 before (bec2ba3 and 4cc8544 in turn, three runs each). After a cut it was 4.7 to 5.0 against 1.2 to 5.0, and after a pause the same.
In those nine runs each, the longest step wait was 17 to 34 ms, against 15 to 618.

It did not repeat: slowed again, the node was back in 0.9 to 1.3 s, and in 0.7 to 1.2 with the old heartbeats patched in. But that test sits on a
cliff. The 512 MiB of entries that a node keeps for others last about 3.1 s at that load, and a full cache took the oldest entries of *every* shard.
On a machine with other work, 3 s of slowness cost no copy in twelve runs, and 3.3 s cost three or four, with either kind of heartbeat.
The old kind had sent about 10 MB more of each shard by then, which is worth 0.2 s. That may have tipped the first runs; their copies were not recorded.

Now as few shards as possible give up their entries, and a follower's go before a leader's (`node/upkeep.rs`). Three runs each, in turn, on a quiet machine:

| 3 s of | copies: 6460609 | 08e5bbb | back after, s: 6460609 | 08e5bbb | longest step wait, ms: 6460609 | 08e5bbb |
|---|---|---|---|---|---|---|
| a cut | 2, 3, 2 | 1, 1, 0 | 4.6 to 5.5 | 1.4 to 2.6 | 14 to 29 | 14 to 28 |
| slowness | none | none | 0.9 to 1.3 | 0.8 to 1.1 | 17 to 214 | 15 to 23 |

Copies stay dear. A shard there holds over 500 MB and a node copies at most 400 MiB a second, so each costs 1.3 s or more. Lifting that bound and
the pace of [033](0033-copy-pace.md) gained little: four to six copies took 9.4 and 9.5 s, against 10.4 and 12.2 for five (with other work on the machine).

**A side effect.** A follower whose disk hangs is no longer sent entries, so it falls behind, and its node gives up leading after about
0.4 s in place of 2. A planted bug in the slower rule went unnoticed because of it, and has a story of its own now.

**Not built.** Slowing a leader that has a majority down for a follower that is behind. It would let any replica catch up under any load, but one slow
node would then slow every worker. A congested node now does so within bounds ([038](0038-congestion.md)).

**Guessed wrong.** That the cause was recent, in the log's cache or the checkpoints' deadlines. And, of the slow links, that a
saturated leader simply had nothing left to give: it was sending copies.
