# 0085: Writers, and batches that count once

> **Partly superseded** by [4240](4240-a-shard-believes-only-its-own-log.md). A writer's name now has an ID, and `recover` fences every writer.

**Problem.** A session lives as long as its process. A worker that was killed and went back to its stream's offset applied every batch since
then twice, and the last few on some shards only.

**Choice.** Each shard keeps, for each name and table, the next batch that it lacks, and the key of the process that holds the name. Both are
judged when the entry is applied, so a leader needs no view of the end of its log. Sessions stay as they were, underneath.

| question | options | chosen, and why |
|---|---|---|
| shards that a batch has no rows for | leave them out; send an empty part | An empty part. Otherwise a rarely touched shard holds `resume` back without bound, and shards never agree on a position, which a restore into another number of shards needs. The price is that a writer needs every shard. |
| a batch after a refused one | keep a set of holes; stop the client; name the predecessor | Each batch names the position that it follows. That one comparison covers refusals, ended sessions and what `recover` has lost. Holes have no bound, and a client learns of a refusal only when later batches are on their way. |
| who is the newest process | an epoch from the catalog; the greatest epoch plus one; compare and swap | Compare and swap on each shard, after a look at all. The catalog is off the data path. An epoch can be set to its maximum by any train token, and needs a memory of forgotten names. |
| a full shard | evict the least recently used name; refuse new ones | Refuse. An evicted name would count its batches again, in silence. |
| `resume()` without tables | the least of the tables that the name has; require them | Require them. A writer killed between the first batch's two pushes has no position in the second table, and the answer would pass that batch. |
| `push_available(batch=)` | allow it; leave it out | Left out. It drops gradients on purpose, and every later batch would be refused on the shard that it skipped. |

**Checking.** The checker folds all copies of a batch into one push, which is saved once any copy is acknowledged or a resume has passed it.
So it needed no new kind of violation.

**Wrong guess.** Taking a name again with the same key in a second round looked harmless. It lets two rivals each end with some shards, since the
argument for an order needs every success to follow that round's own look. Each round now draws a new key.
