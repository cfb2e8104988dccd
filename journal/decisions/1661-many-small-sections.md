# 1661: Many small sections

**Problem.** In `real-step` with 200 tables, a part has 200 sections of four or five rows, and cost the servers twice what one table did.
`verify` had not finished 227 tables on 512 shards after two minutes.

**Cause.** A node has 100,000 small tables, so nothing about one is in the cache. Each section paid a chain of misses, one after the other.

The loop of [1660](1660-row-loops.md) had 200 tables in 96 to 512 shards, and batches of 925 IDs. These are ns a row for a gather and an update, on a busy Zen 5.
With one table they are 45 to 65 and 50 to 70. Compare only within a line.

| change | before | after |
|---|---|---|
| up to 64 sections share a block of lookups, and their stores are fetched in stages | 312, 349 | 94, 162 |
| a header's spare bits say where the eighth next header is | 89, 140 | 88, 116 |
| a table is looked for next to the last one, and its store is asked for twice (separate processes, two runs) | 84 and 103, 110 and 124 | 59 and 78, 90 and 103 |

- **Walking a batch was a chain of misses too.** Only a header says where the next is, and several tasks on several cores walk each push. `most_growth_bytes` alone was 6.6% of the servers' time,
  and 3.3% with links. We weighed a directory in front of the batch, and sums that the leader writes into the entry. Both change sizes or formats, and must be checked. A link is only prefetched, so it needs no check.
- **Measuring** walked all tables five times at each tick, and read each slab's list of chunks. It is now one pass, and slabs keep their size.
- **Expiry** looked at every table at each tick of each leader, even if none expired. That was 6% of the time on 512 shards.
- **A digest spans tables,** up to the same 5 MiB. So `verify` logs one entry for a small shard, in place of one for each table.

**Whole servers,** on an idle Zen 3, with all but the change to expiry. Three rounds in turn of
`embedps bench --workload real-step --rows 8000000 --threads 4 --period 200ms --warmup 2s --seconds 5 --tables N`:

| | 1 table | 200 tables | ratio |
|---|---|---|---|
| server ns a row | 2,562, 2,166, 2,679 | 3,392, 2,884, 3,217 | 1.32, 1.33, 1.20 |

With the change to expiry too, ten cores of a busy Zen 5 ran `--rows 4000000 --threads 2 --period 400ms`. One table cost 1,826, 1,569 and 1,538 ns, and 200 cost
2,396, 2,100 and 2,314. That is 1.31, 1.34 and 1.50 times as much. Those windows held only 12 to 15 steps.

**That misses the target of 1.2.** The last three seconds of a run and its comparison of the replicas together took under 10 s with 200 tables.

**Guessed wrong.** That tables' IDs are consecutive, so that an ID gives its place in the array. They have gaps, and the profile still showed a binary search. The first loop had consecutive IDs, and hid that.
