# 0073: Workloads that start empty, drift, burst and mix tables

**Problem.** The benchmark filled its table first, and its load was even. Replays with bursts, or with floods of new rows, had missed the
wait target at a third of the standard capacity, and nothing in the repository could show that.

**Built.** Four workloads, which [the reference](../../crates/bench/README.md#the-job) defines. They share the standard job's worker, oracle rows and verdict.

**Measured** at 5357def, before [turns](../decisions/0056-link.md), at half of b37f62a's capacity in memory (10 workers) and at all of it on disk (3). `bursts` had
8 and 4 workers, whose bursts come to about that load in memory, and to more on disk. Three runs of 6 s each on an idle virtual EPYC, with 2 million rows; `empty` drew from 16 million, with no warm-up.
The p99 step wait in ms, whose target is 50:

| | in memory | on disk |
|---|---|---|
| `empty` | **86.1**, 5.2, 7.3 | 5.9, 5.5, 6.7 |
| `drift` | 4.6, 4.2, 5.1 | 4.8, 3.8, 5.0 |
| `many-tables` | 5.7, 6.0, 5.9 | 7.1, 5.2, 6.3 |
| `bursts` | 8.1, 9.5, 9.7 | 8.8, 9.5, 9.9 |
| `bursts` beyond capacity, 48 workers: all steps | 234, 61, 92 | |
| the same: the smallest steps | **87**, 33, **68** | |

**Two misses, neither mended.**

- The first run of `empty` was the first thing that its virtual machine did, and a row cost 2,317 ns where it later cost 1,396 and 1,695. The likely cause is
  memory that the host had never backed: a profile on another such machine had an eighth of the servers' time in zeroing huge pages, for two seconds in which
  their heaps grew. A node could touch memory ahead of need, but a flood takes about 200 MB a second on each, so a reserve that mattered would be gigabytes.
- In a burst of about twice the capacity, the smallest steps keep a median of 2 ms, but their tail is over a third of the others'. Connections and
  row jobs take turns first come, first served, so a small pull probably waits for one turn of every large one. That was not traced.

These runs are too short to show what a large index costs when it grows, or a round of checkpoints.
