# 5101: Receipts show that the log of offsets fits the rows

## The problem

A partition whose ranges are lost leaves no gap in the log. So after any restore or `recover`, a job with `offsets` went back to its checkpoint, even if nothing was lost ([5030](5030-offsets-after-recover.md)). That discards acknowledged training, which the stream may no longer have.

## Options

| Option | Why it lost or won |
|---|---|
| A digest of each step's ranges beside the writer's position, on every shard | It is exact, but needs a new level and enlarges every push. |
| The log as one more of the job's tables, with a mark and positions | It needs a second push to all shards in every step. A position cannot go down either, so it would vouch for ranges that a resume from older rows has deleted. |
| The same, but advanced only by `save` and `close` | It is free, but `recover` meets running jobs, which are fenced before they can close. |
| A receipt in the log for each rank and step | Chosen. |

A receipt has the run, a count of the rank's steps, and the sum of a hash of each partition's end, less that at the run's start. The record has the digest of all ends at that start.
The rows say which run and step they are of. So a receipt that is missing shows, and so does any range that is missing or of another line, however the log got there.

## Costs

Each call of `offsets` writes one more row in the same request. A step without new samples used to write nothing, and now waits for that row. Each rank takes 512 rows of the table. We did not time it.

If a rank takes a step without calling `offsets`, nothing vouches for it, and after a restore or a `recover` the rows go back as before. They also do if a rank has died between two shards' parts of one call.
