# 036: Two reasons why a replica never caught up

**Problem.** Three findings were open, and I had taken them for one bug in the log's bound.

1. In seed 139994 of the simulator, a follower stayed ten entries behind after all faults had ended.
2. With a log of 4 MiB and one shard without a leader, other shards were copied anew without end ([018](018-checkpoint-deadlines.md)).
3. On saturated links of 100 Mbit/s, a rebuilt replica stayed behind until the load ended ([033](033-copy-pace.md)).

**A heartbeat sent entries** (1 and 3). When the window to a follower is full, raft-rs frees one place with each heartbeat.
Our window shrinks from 16 to 2 when confirmations stop ([026](026-overload.md)), so after lost appends nothing was sent for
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

**The price.** In memory mode, after a node was slowed for 3 s under 1.8 million rows a second, its replicas were back in 2.5 to 5.1 s, against
0.8 to 2.2 before (bec2ba3 and 4cc8544 in turn, three runs each). After a cut it was 4.7 to 5.0 against 1.2 to 5.0, and after a pause the same.
The cause was not traced; a slow follower is now sent less. In those nine runs each, the longest step wait was 17 to 34 ms, against 15 to 618.

**A side effect.** A follower whose disk hangs is no longer sent entries, so it falls behind, and its node gives up leading after about
0.4 s in place of 2. A planted bug in the slower rule went unnoticed because of it, and has a story of its own now.

**Not built.** Slowing a leader that has a majority down for a follower that is behind. It would let any replica catch up under any load, but one slow
node would then slow every worker. So a replica that cannot take the majority's pace still stays behind.

**Guessed wrong.** That the cause was recent, in the log's cache or the checkpoints' deadlines. And, of the slow links, that a
saturated leader simply had nothing left to give: it was sending copies.
