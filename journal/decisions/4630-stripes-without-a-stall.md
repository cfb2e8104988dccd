# 4630: Tables divide into stripes without stopping the node

## The problem

`bench --workload real-step` with 8 million rows and three threads began with a stall of 4 s, while 6 and 10 million rows waited 0.8 and 0.7 s.
Each of the 512 shards held 15,625 rows, and a push's 925 IDs all counted as new, which passed the bound of 16,384. So the first push had every replica copy its table,
one at a time, while the node's other threads waited for the lock `DIVIDING`. Without stripes the longest wait was 0.7 s. A growing table meets the same stall, since all its shards reach the bound together.

## Options

| Option | Verdict |
|---|---|
| Divide only once a shard is behind | Not built. By then its table may have any size, and the copy would double it in memory and stop that shard for seconds. |
| Look up every ID of a push near the bound | Not built. A table that stays near the bound would pay twice for each lookup. |
| Estimate the new IDs from a sample of 16 | **Chosen.** How a table is divided shows in no result, so an estimate is safe. |
| Drop the lock | Not built. Without it, eight threads once took a node with a limit of 96 MiB to 113 (fc1a31a9). |
| Never wait for the lock, however far the table grows | Not built. A bulk load outruns one dividing thread, so the later copies would have no bound. |
| Try the lock, go on undivided, and wait only at twice the bound | **Chosen.** Threads can still wait in a bulk load. Tables under 2 MiB never wait, which also keeps the simulator's runs independent of each other. |

I guessed that counting new IDs would suffice. But 15,625 rows and their index already passed the second bound, that of 4 MiB of memory. That one now counts only what lies beside the rows.

## Numbers

Five pairs in turn with 41a38813, on twelve cores of an AMD EPYC. The candidate also had the round's other changes, with 4631 and 4632. All runs ended with identical replicas.

```sh
embedps bench --workload real-step --rows 8000000 --threads 3 --period 200ms --warmup 0s --seconds 5    # and with --new-ids 10
```

| Step wait, ms | 41a38813, median | Now, median | Now, longest |
|---|---|---|---|
| existing rows | 4,416, 2,990, 2,821, 4,083, 3,483 | 55, 61, 251, 110, 67 | 135, 113, 329, 153, 247 |
| 10% new IDs | 3,278, 3,440, 2,951, 4,613, 3,087 | 1,324, 916, 815, 174, 1,105 | 1,724, 1,076, 1,084, 370, 1,209 |

The old build's longest wait was "endless" in every run, since some steps never ended or were skipped. So its median is the only figure to compare with.
The target was a quarter. With existing rows, the longest wait is 0.04 of that old median. With a growing table it is 0.33, and the median is 0.28, so the target is not shown to be met there.
Its median acknowledgement also rose, from 226 to 303 ms, though the old figure is of a run that stood still for most of the time.
One of three threads still copies for seconds. Bounds that differ from shard to shard would spread that work, and have not been tried.
