# 0069: Stripes

> **Partly superseded** by [1662](1662-stripes-only-when-behind.md), [4630](4630-stripes-without-a-stall.md) and [4761](4761-stripes-side-by-side.md), which changed when a table is divided and how threads go through its stripes.

**Problem.** A shard of [the largest design](../../docs/sizing.md) takes 28 million rows a second. One of ours took 3.3 million on nodes of six cores, since one task
worked on its rows ([019](0019-threads.md)).

## Options

Only the last was built.

| way | why, or why not |
|---|---|
| a task and a queue for each stripe, and every job sent to all | a wake-up for each stripe and job. A pull's answer is written by all at once, which takes `unsafe`, or a client that sorts by the server's stripes |
| one store, shared by threads that keep to their own hashes | costs no memory, but a new row needs the whole store, and real batches all have some |
| **a job visits the stripes one at a time, behind the jobs before it** | no step waits for another, a job owns its answer, and under a light load one thread does all of it |

## The choice

- Jobs begin in order. A stripe is free for a job once all earlier jobs are through with it, which is one mask of bits for each
  (`node/rows/line.rs`). So a pull still sees whole pushes. Cuts, sweeps and digests wait for the line to empty.
- A table is divided once, at 16,384 rows or 4 MiB, and until then is worked on as its job begins. Dividing every table would have
  multiplied what a small one costs. The price is that a shard of small tables alone uses one thread.
- Pieces and digests run across stripes, so nodes with different threads exchange the same bytes. The simulator gives a shard's
  replicas 1, 2 and 16 stripes.
- A shard that has several threads to itself gets as many times the work handed to its rows, and pieces as many times as large.

## Measured

`one-shard` with 6 million rows, for 3 s, in single runs on an idle virtual EPYC of 32 cores without AVX-512 (6a1976b, with the
windows set by hand):

| | million rows/s | server ns a row | the leader's busy cores, of 6 |
|---|---|---|---|
| no stripes, windows of 1 MB | 3.55 | 1,907 | 3.3 |
| 16 stripes, windows of 1 MB | 2.91 | 2,083 | 2.8 |
| 16 stripes, 16 MB in the log and 4 MB at the rows | 5.53, 5.09 | 2,263, 2,420 | 5.1, 4.9 |
| the same with 8 stripes | 5.47 | 2,244 | 5.0 |
| int8, 16 stripes | 8.34 | 1,479 | 4.1 |
| int8, 8 stripes | 9.31 | 1,371 | 4.5 |

A second series had 4 million rows, for 2 s, with the link of that day's main (2ba442c) and no window set by hand. Runs are single again:

| | float32 | int8 |
|---|---|---|
| **kept** | 5.57 | 10.43, and 11.06 with 112 workers |
| a further task only for every third job | 5.69 | 8.85 |
| a task that finds no step tries 20 times more | 5.79 | 9.51 |
| one thread fewer, to leave the deciding task a core | 5.34 | |

**The targets of 15 and 28 million are missed.** The leader keeps 5 of its 6 cores busy. Over all three nodes, 42% of the time is rows,
16% the kernel's copies and 13% waking threads. The deciding task has 6%, so it is not the limit. Nor did a larger window help. The one connection to each peer was left alone.

**Cores on the standard job** (8 million rows) gave 3.42, 5.20 and 4.60 million rows a second for nodes of one, two and four, and
5.38 for four without stripes. An earlier pair gave 5.73 with stripes and 6.39 without. So stripes cost a tenth where there are shards
enough. A shard now gets a further task only while a thread is free. After that, runs in turn gave 5.25 and 6.33 with stripes, and 5.75 and 5.70
without. `one-shard` then gave 4.96 against 4.13 without stripes, and with int8 9.08 against 5.05.

**The targets for scaling, 1.75 and 2.8, are missed,** at about 1.5 and 1.3 to 1.9. The machine's memory may be the limit: a bare copy
moves 20, 26 and 38 GB/s on 4, 8 and 16 of its cores, which is 1.3 and 1.9 times. The prototype was not run there, since it needs AVX-512.

**A rebuild.** The leader of a shard of 8 million rows was killed under 2.86 million rows a second, and came back empty. It was rebuilt in 5.3 s,
and in 12.3 s with pieces of the usual size. No step waited over 22 ms meanwhile, and the replicas were identical. The election before it
blocked `push` for 200 ms, since steps came every 18 ms and a worker's window counts pushes. No pull waited over 14 ms then.

With the full 39 million rows under 3.97 million a second, one run took 45.7 s, the last 4 of them after the load had ended. The replicas were
identical. **The target of 100 ms is missed:** a step waited 284 ms at the election, and 109 ms late in the copy, for a reason that we have not looked for.

**Guessed wrong.** That the rows' one task was the limit. The window was: four parts in flight leave nothing to do side by side. And that
twice as many stripes as threads would help. They only shorten the runs of prefetches, so there is now one for each thread,
rounded up to a power of two.
