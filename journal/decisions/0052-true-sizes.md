# 0052: Everything counts at its true size

**Problem.** At b37f62a only payloads were counted. A note was reckoned at 256 bytes and an entry at its fixed fields, sessions
and refusals at nothing, and of the answers only rows. So a few hundred tables on 512 shards made a frame whose head passed
8 MiB, and every retry made the same frame. Each queue also admitted one request of any size, and a node has hundreds of queues.

**Choice.** The codec measures, by running the encoder without an output, so a new field counts by itself. Each thing is then
charged to a share of the account that `node/limits.rs` already had.

| what | was | is |
|---|---|---|
| notes, entries, records, kept deltas of the map | a guess | measured |
| a change of tables | all tables, in every shard's log | what changed |
| sessions, tables, heads of checkpoints | not counted | count with the rows; sessions get at most a quarter of that room |
| refusals | 4,096 a session | runs of like ones, within a quarter of the sessions' room; who holds most loses its session |
| answers | rows, and for the secret's holders one of any size each | all but short ones take room, and 512 short ones stop the reading |
| a request larger than its shard's queue | one for each shard | borrows from one reserve |
| a pull or a push too large for the node | taken, up to 256 MiB | refused unread; the client slices a pull |
| `Barrier`, `LatestMap` | an entry each | a freshness proof that begins after they arrive |
| entries on the disk, each with 32 bytes of index | bounded by the log's bytes | by their number too |
| the state in a copy | in the head | a payload |

| option | |
|---|---|
| Measure entries, and leave `Tables` whole | Not built. It bounds the cache, but the log still grows by tables times shards at each `set_lr`, and a restart reads it all into memory. |
| Keep heads at 8 MiB | The map of 16,384 shards can take 53 MB, and `init` accepts that. So heads may have 64 MiB, and a test holds the largest map to it. Tokens keep their 64 KiB. |
| Let a request's room travel with its bytes | Not built. The log's cache would hold it for a follower that is down, and pushes would stop. |
| Have the client always slice large pulls | Not built. It costs a copy and round trips where nodes have room. |
| Slice large pushes too | No: a push is atomic within a shard. |
| End sessions after a time | No, for the reason in [004](0004-exactly-once.md). |

**The price.** A node with many shards and little memory keeps fewer than 64,000 sessions for each, and a push may be too
large for a small node.

**Guessed wrong.** That held pulls exhaust memory: 7.8 GB of rows were gathered for them, but dropped as they came, so the test counts
those. And that counting what queues hold is enough: emptied ones kept the room of their largest burst, 30 MiB of 105 in one test.

**Found on the way.** `a_congested_node_slows_its_own_shards_for_a_copy_of_another` failed once these sizes had changed. With 48 seeds in
place of its four it failed in 10, before the change too. A follower fed two copies over a link that just carried their entries. Each parcel
took 0.8 s, so none counted as slow ([038](0038-congestion.md)), and the copier never turned to the leader. A parcel that gains
nothing now counts as slow, and all 48 end within 31 s.

**Left.** A restart reads the directories of the whole log into memory, with a map for each change of it. The lanes to other nodes
are bounded one by one, not together. A follower takes any push that its leader took, whatever its own limit.
