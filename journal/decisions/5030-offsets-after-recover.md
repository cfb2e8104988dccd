# 5030: A job that reads offsets goes back after `recover`

> **Superseded** in part by [5060](../reviews/5060-breaking-the-last-changes.md): such a job now goes back after every `recover`.

**Problem.** `Checkpoints.offsets` logs each step's ranges in a table. A shard that is recovered from a backup loses its part of that log, while the other shards keep the batches that were made from it.
A replay then cuts those batches differently, so samples are missed or counted twice. [4880](../reviews/4880-breaking-backups-and-checkpoints.md) searched the log for gaps, but a partition whose ranges are all gone leaves none.

| Option | Verdict |
|---|---|
| Search for gaps | It was built, and missed that case. It also took a partition that had left for a gap. It is deleted. |
| A row for each rank and step that counts its partitions | Not built. A backup can bring back a stale plan together with its count. |
| Write each range to every shard | Not built. It is exact, but costs a row for each shard and partition in every step. |
| Go back after every `recover` | Not built. If all shards are at one batch, each has the ranges of all batches, since a range is saved before its batch is pushed. |
| Go back if a shard was recovered since the job began, batches are half pushed, and the job has a log of offsets | **Chosen.** |

**How a recovery shows.** `recover` starts a shard's log at least 2^40 beyond its last index, and a split's child starts only 2^32 beyond its parent's.
The answers about writers already carry the index, so the protocol is unchanged. A job records each range's index in its folder when it starts, and a resume looks for a leap.
We had planned to record the shards' histories, but the map can show a new one late, and would need a rule for children.

**A wrong first try.** We first recorded the index divided by 2^39, and expected that only a recovery would change it. But `recover --force all` leaps by the time of day,
and on the day of the test that ended so near a multiple of 2^39 that every child passed it. A test of a split after a recovery caught that. Comparing the indexes has no such edge.

**The price.** A recovery that lost nothing looks the same, so the job then repeats the steps since its checkpoint needlessly. Each sample still counts once.

**The final rule** compares the tables' IDs, which every restore changes, in place of their order. It also closes the case that 5060 left open, and the restore of an older log by itself.
A job with offsets now keeps its rows only if no shard was recovered, the log's table is the same, and at least one trained table is. We considered keeping the rows of a whole snapshot in which no step is half pushed.
But two restores of different snapshots look the same, so such a job goes back too, and `test_after_a_restore` expects the checkpoint's step in all its cases.

A second reader then found two more ways past that rule: the restore of only one of several tables, and a restore after a roll-back had dropped the log.
So the restore of any table now takes the job back, and the folder remembers that it once had a log. A swap of some of the tables does not, since the job could not go back to a table of another width.
