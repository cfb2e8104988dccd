# 4761: A thread takes a stripe through all the jobs

## The problem

One shard on six cores gave 2.6 times what one core does, where six shards gave four times. It left up to 1.7 cores idle, and a tenth of its samples were in sleeping and waking.
A job visited one stripe at a time, behind the job before it ([069](0069-stripes.md)). So a thread caught up with the one ahead, found no step, and slept until the next job came.

## Options

| Option | Verdict |
|---|---|
| Spin before sleeping | It gained 4% in 069, and keeps the convoy. |
| Pulls share the rows, in phases between the pushes | Not built. Each phase ends in a barrier, and stores would need locks for readers. |
| Each stripe writes its own answer, and the last joins them | Not built. It needs no `unsafe`, but copies each row once more. |
| A job visits several stripes at once, and a thread takes one stripe through up to 4 MiB of jobs | **Chosen.** A stripe's hot rows also stay in one cache for that long. |

069 had rejected this for a wake-up for each stripe and job. Since [1662](1662-stripes-only-when-behind.md), stripes are visited only behind 2.5 MiB of jobs, so one wake-up serves many.
The threads write one answer side by side, which takes a small `unsafe` module (`table/answer.rs`). A cut still visits one stripe at a time.

## Numbers

```sh
embedps bench --workload one-set --nodes 1 --replicas 1 --threads 6 --rows 4000000 --ids-per-step 1260 --workers 56 --shards 1 --warmup 1s --seconds 2
```

These are million rows a second on twelve cores of a virtual Zen 3, with [the switches](../patches/4761-switches.patch) that were tried. The host's other tenants moved single runs by a fifth.
In the first column the benchmark of [4762](../measurements/4762-what-a-part-still-costs.md) ran on other cores, which was a mistake, since both are bound by the same memory.

| | Beside another benchmark | Alone |
|---|---|---|
| 41a38813 | 6.36, 5.42, 5.77 | |
| **as chosen** | 7.47, 7.52, 6.22 | 7.86, 7.82, 7.76 |
| one job for each visit | 6.94, 7.40, 6.21 | |
| visits of 1 MB | 7.12, 8.14, 6.25 | |
| stripes from a backlog of 1 MB | 6.37, 7.51, 6.17 | |
| 16 stripes | 8.24, 6.97, 7.59 | |
| 64 jobs begun | 8.25, 9.13, 7.90 | |
| four times the bytes handed to the rows | 8.83, 8.08, 9.51 | 7.70, 7.82, 8.51 |
| both | | 7.75, 7.07, 9.33 |
| turns of 0.2 ms; alone, with both | 7.43, 8.79, 9.05 | 7.21, 7.59, 8.27 |
| five threads beside the driver | 8.28, 9.37, 7.67 | |
| the driver as a task among the others | 10.63, 8.85, 8.87 | |

We guessed from the first column that a larger window gains a fifth. Alone it gains nothing, so that was probably the other benchmark. So the last two lines prove little either.
The driver keeps its own thread in any case, since as a task its heartbeats would wait behind a crowd.

Those runs suggested 1.3 times the rate, and that was wrong too. These are five pairs in turn, with the round's other changes. Only a lone worker's benchmark ran beside them.

| | 41a38813 | Now |
|---|---|---|
| million rows a second | 8.48, 7.76, 7.69, 6.61, 6.17 | 9.05, 8.70, 7.09, 7.62, 7.04 |
| server ns a row | 589, 617, 639, 697, 749 | 617, 643, 793, 732, 802 |
| p99 step wait, ms | 22, 20, 17, 23, 21 | 10, 10, 13, 12, 13 |
| p99 acknowledgement, ms | 123, 128, 133, 146, 155 | 11, 11, 28, 22, 16 |

**The target of 1.5 times is missed.** The median of the pairs' ratios is 1.12, but the two medians are equal, so no gain in rate is shown. The node keeps 5.6 of its six cores busy in place of 4.8,
and a row costs 5% more. So the idle cores are gone, and what they add is partly spent on waiting for memory or on moving lines between caches. Without hardware counters we cannot tell which.
The change is kept for the waits: the p99 step wait is 0.57 of what it was, and the p99 acknowledgement an eighth.

## Three nodes of six cores: the memory is the limit

`one-set` with 9 million rows carried 7.58, 7.69 and 7.68 million rows a second, against 7.90, 7.18 and 7.34 on 41a38813. **The target of 1.4 times is missed.**
Without visiting stripes it carried 7.30, 7.08 and 7.22, and with the driver as a task 7.64, 7.55 and 7.01. The servers' 18 cores were nine tenths busy in all of them.

On that machine a bare copy moves 24 to 30 GB/s on six cores, and 33 to 35 on eighteen, which is about 70 GB/s of reading and writing.
If nothing is cached, a row with its copies and its workers reads and writes some 9,300 bytes. So the memory allows about 7.5 million rows a second, and no change of threads can add to that.
Fewer bytes do, as with int8 in [1752](../measurements/1752-large-servers.md). A machine with more bandwidth was not measured.
