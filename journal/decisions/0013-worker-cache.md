# 0013: No cache in the worker

**Problem.** The hottest 0.01% of rows take 40% of the lookups, and a read may be 200 ms old. That sounds like a cache.

**Built** (37d2cca, `EMBEDPS_EXPERIMENT=cache`). A worker keeps the rows of its last pull. The 200 ms must be shared: it
reuses a row for 110 ms, and replicas answer only on a proof less than 86 ms old. For read-your-writes it drops a shard's
rows once that shard has saved another of its pushes. The oracle rows go through the same cache, so the run judges it.

A second variant, `cache-without-own-writes`, waives that rule for all but the oracle rows. It breaks a promise, and shows
the most that such a cache could save.

Three runs each on a 32-core x86 machine: 16 workers, 4 million rows, memory durability, 10 s, three clusters side by
side. Bytes are exact to about 2; CPU times differ by 25% from run to run. All for each row of a step:

| workload | cache | client's bytes | servers sent | server ns | client ns | oldest data, ms |
|---|---|---|---|---|---|---|
| standard | none | 528 | 785 | 1536, 1933, 1656 | 493, 624, 533 | 8 |
| | keeps the promises | 528 | 785 | 1761, 1824, 1669 | 576, 636, 603 | 102 |
| | without own writes | 503 | 760 | 1712, 1776, 1657 | 598, 654, 623 | 99 |
| steep | none | 529 | 786 | 2050, 2162, 2059 | 958, 1010, 980 | 0 |
| | without own writes | 485 | 744 | 2279, 2400, 2421 | 1197, 1261, 1360 | 89 |

**Choice: none.** A cache that keeps the promises saves nothing that can be measured. A worker pushes a gradient for every
row that it pulls, and that push is saved before its next step, so every cached row is void by then. The worker cannot
patch its copy either: the update depends on the optimizer's state, which others change too.

Even without the promise it would save 10% of the pulled rows (16% on `steep`), which is 3% (5%) of what servers send, and
cost the client more CPU. Deduplication has already taken the skew: an ID that a batch names a thousand times is pulled
once. With 20 billion rows and 600,000 IDs a step, we calculate that only 6% of a step's rows were in the step before.

A reader that never pushes, as in serving, is another case, and was not measured.
