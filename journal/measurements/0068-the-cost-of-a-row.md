# 0068: The cost of a row, a third time

**Problem.** A prototype of the happy path spends 608 ns on a row with three replicas, and we spent 1,316. It credits three ideas
about rows: one record for each, prefetching 32 whole rows at a time, and row numbers that travel.

**Tried,** in the loop of [010](0010-where-the-time-goes.md): two shards of 2 million rows, skewed batches of 1,338, 700 KB copied
between batches, and all variants in turn in one process. The figures are a thread's CPU time in ns a row, as the median of 60
rounds, in three processes. The machine was a busy AMD EPYC, so only the differences within a process mean anything.

| | gather | update |
|---|---|---|
| before (d6ad085) | 76, 86, 79 | 92, 103, 93 |
| **kept** (b3c2aaf) | 78, 86, 79 | 90, 95, 90 |
| blocks of 32 rows, in place of 256 | 85, 87, 84 | 99, 98, 99 |
| one record of 272 bytes, under an index of 8 bytes a slot | 82, 94, 82 | 85, 93, 84 |

- **Kept:** a search starts on a cache line and compares its four slots without branching, and the directory says when the list of
  segments need not be read. That gained some 4%. It only pays for what [stripes](../decisions/0069-stripes.md) cost on one thread, where rows
  now go by a list of positions and an answer is zeroed first (3 ns).
- **Whole rows** were prefetched already. Smaller blocks lost. So did fetching only a row's first line at once, by a quarter in gathers.
- **One record** was a sketch that could only gather and update. It saves some 10 ns over a row's gather and three updates, under 1% of
  the job. Splits, checkpoints and sweeps would have had to fetch each row to learn its ID. Not kept.
- **Row numbers that travel** were not built. Replicas number their rows differently, since a copy inserts them in another order and
  deletions move them. So a number helps only the replica that answered the pull: one lookup of four, for 4 more bytes a row each way.

**The deciding task reads no values.** The connection's task checks a push for NaN, negative state and foreign IDs while the bytes
are in its cache, and hands over the map that it used. If that map differs in any way that matters, or the push is flawed, the
deciding task checks it all as before. Two things still touch payloads there: a push that another node has relayed, and a pull of up to
128 rows from an idle shard.

**The targets are not met.** On four server cores, single unpaced runs of 2 s on that day's main gave 2.52 million rows a second at 1,513 ns with
three replicas in memory, 5.10 million at 762 ns with int8, and 6.21 million at 570 ns with one replica. Neither the prototype nor a peer ran beside them.

**Guessed wrong.** That the loops were the gap. Alone, a row's four operations take about 350 ns. By the profile of `one-shard`, on an older
EPYC, they take 750 to 1,000, more than half of it in looking rows up and waiting for them. We suppose that each miss is slower while other
cores move the payloads, but have not shown it.
