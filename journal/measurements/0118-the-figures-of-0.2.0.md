# 0118: All the figures of 0.2.0, beside 0.1.0 and our targets

embedps rides out a server that pauses, dies or slows down, and pays for that in rows a second. Its weak spots are a
shared disk, and the cost of small steps.

The job is online training. Ten times a second each worker pulls about 10,700 distinct rows, computes for 50 ms, and pushes
their gradients. The table has 16 million rows of 64 floats. Four nodes have one core each and share one disk, on a virtual
AMD EPYC of 32 cores that ran nothing else. [The benchmark](../../crates/bench/README.md) defines the job and its terms.

A range covers three runs, and no run is left out. Every run checked the promises while it ran, and kept them. The figures are of 0.2.0
unless they say otherwise, and the [raw results](0109-the-final-timing.txt) name the code that ran.

## How many rows a second can it sustain?

A load counts as sustained if 99% of the steps wait at most 50 ms for their rows, and 99% of the pushes are acknowledged
within 200 ms. The two versions took turns.

| Three copies | Version | Million rows a second | p99 step wait, ms | p99 acknowledgement, ms |
|---|---|---|---|---|
| on disk, a new cluster, for 40 s | 0.2.0 | 0.64 | 9, 8, 9 | **286**, 133, **243** |
| | 0.1.0 | 0.64 | 937, 3,287, endless | 1,040, 1,066, endless |
| on disk, for 90 s after as many of training | 0.2.0 | 0.64 | 8, 9, **1,081** | **351, 299, 2,459** |
| in memory, for 60 s | 0.2.0 | 2.25 | 8, 8, 8 | 14, 14, 14 |
| | 0.1.0 | 2.25 | 8, 7, 8 | 10, 9, 10 |

```sh
embedps bench --workers 6 --seconds 40
embedps bench --workers 6 --warmup 90s --seconds 90 --restart
embedps bench --workers 21 --seconds 60 --durability memory
```

**On disk, our target of 0.64 million is missed.** It is twice what 0.1.0 [sustained](2580-the-figures-of-0.1.0.md#three-replicas-on-disk). Steps no longer stall there, in five runs of six, but
acknowledgements were late in five. All three copies go to one disk, which was saturated for 18 to 39 s of each run. On this kind of machine it takes
[blocks that were never written](../decisions/0100-new-blocks.md) at only 350 to 600 MB/s for a while, and the logs alone need 460. On a machine whose disk had no such spell, slightly older code
sustained this load in four runs of four. Lower loads were not timed again; `embedps bench --capacity` finds yours.

In the longer runs on disk every replica completed a checkpoint. The logs took 48 to 53 GB in all, and a restart 9 to 13 s. The other runs were too short for a whole round of checkpoints.

## What about other traffic?

Tables that start empty, IDs that drift, bursts from unequal workers and dozens of tables all met the target at up to half of those loads. The p99 step wait was 5 to 10 ms
in either durability, in [single runs of about 10 s](../decisions/0102-other-traffic-again.md) of slightly older code. In a burst far beyond capacity, **small steps are still held up:**
their p99 wait was 43 and 52 ms in memory and 84 ms on disk, about half of the large steps' or less.

```sh
embedps bench --workers 3 --workload drift   # or empty, bursts, many-tables
embedps bench --workers 48 --workload bursts --durability memory --rows 2000000
```

Overload is shared fairly, and caused no election. With 96 workers at four times the top rate or more, the worst served had 92 to 95% of the median worker's steps saved.

```sh
embedps bench --warmup 1s --seconds 6 --rows 2000000 --workers 96 --drop-overdue
```

## What does a failing server cost?

The node that leads the most shards fails. The load is 0.37 million rows a second on disk, and 1.58 million in memory.
The table has 4 million rows. No step failed in any run. Our targets are 100 ms for a step and 1 s for an acknowledgement.

| The node is | Copies | Runs | Longest step wait | Longest acknowledgement | All replicas are back after |
|---|---|--:|---|---|---|
| slowed tenfold for 10 s | on disk | 10 | 13 to 25 ms | 317 to 768 ms | 0.0 s |
| | in memory | 3 | 21 to 23 ms | 458 to 501 ms | 1.6 to 1.9 s |
| paused for 3 s | on disk | 3 | 13 ms | 432 to 546 ms | 0.2 to 0.3 s |
| | in memory | 3 | 15 to 33 ms | 455 to 458 ms | 0.7 to 1.7 s |
| killed, and restarted 3 s later | on disk | 3 | 13 to 24 ms | 453 to 485 ms | 1.5 to 2.1 s |
| | in memory | 3 | 12 to 20 ms | 454 to 461 ms | 2.1 to 2.2 s |
| cut off for 3 s | on disk | 3 | 13 to 17 ms | 427 to 517 ms | 0.5 to 1.0 s |
| | in memory | 3 | 13, 14 and **461 ms** | 457 to 491 ms | 0.9 to 2.2 s |

```sh
embedps bench --rows 4000000 --warmup 1s --fault-after 1s --workers 4 --seconds 12 --fault slow
embedps bench --rows 4000000 --warmup 1s --fault-after 1s --workers 4 --seconds 6 \
    --fault pause --fault-for 3s   # or kill, or cut; in memory, with --durability memory --workers 17
```

**One run of 31 missed a target,** after the node had returned. We do not know why, and [20 more runs](0109-the-final-timing.md#two-runs-that-missed) did not repeat it.
In a rehearsal with slightly older code, a slowed node once held an acknowledgement for 1.5 s.

## What does a small step cost?

Nodes [send and sync in turns](../../docs/architecture.md), so their packets follow time and bytes more than the number of pushes. These are for each of three nodes
with three shards on disk, in and out, with the clients' packets.

| | Packets a second | Our target | Syncs a second |
|---|---|---|---|
| at rest | 109, 118 and **131** | 120 | |
| 80 steps a second, of 200 IDs | 541 to 563 | 800 | 66 to 67 |
| 800 such steps | 2,501 to 2,633 | 4,000 | 67 |

Yet **a small step costs the servers only 5% less than in 0.1.0,** where we aimed for 60% less. Over half of [that cost](0104-the-cost-of-a-part.md) is the kernel, the rows and the log.
And now and then a push to a quiet cluster waits for a turn.

| Three copies on disk | 0.1.0 | Now |
|---|---|---|
| servers' CPU for a row, in steps of 100 IDs | 4.69 to 4.79 µs | **4.26 to 4.70 µs** |
| median acknowledgement of a lone push | 2.4 to 2.5 ms | 2.7 ms |
| the longest of 40 such pushes | 3.0 to 3.2 ms | **14 to 23 ms** |

```sh
embedps bench --warmup 1s --seconds 4 --rows 100000 --nodes 3 --shards 3 --ids-per-step 200 --workers 8   # and with --period 10ms
embedps bench --warmup 1s --seconds 4 --rows 2000000 --no-pause --ids-per-step 100 --workers 24
embedps bench --warmup 1s --seconds 4 --rows 100000 --ids-per-step 200 --workers 1
```

## How does it compare?

Every system gets the same four cores, and twelve workers step without a pause for 5 s. That gives a top rate, which is more
than can be sustained. The systems took turns, and the figures are in the order of the rounds. The machine's speed varied by a third.
For the last column, one server is paused for 3 s at about 60% of that system's own top rate, in one run.

| System | Copies | Million rows a second | Servers' CPU for a row | Longest step wait through a pause |
|---|---|---|---|---|
| **embedps** | 3, on disk | 1.91, 0.69, 0.64 | 1.46 to 2.87 µs | 27 ms |
| embedps 0.1.0 | 3, on disk | 0.63, 0.65, 1.06 | 1.36 to 1.43 µs | |
| our first working version | 3, on disk | 2.18, 0.37 with failed steps, 1.83 | 1.80 to 8.58 µs | |
| Redis, synced | 3, on disk | 0.48, 0.58, 0.48 | 6.03 to 7.24 µs | |
| **embedps** | 3, in memory | 4.15, 2.61, 3.12 | 0.95 to 1.44 µs | 39 ms |
| the same with int8 on the wire | 3, in memory | 5.94, 3.60, 7.16 | 0.55 to 1.03 µs | |
| embedps 0.1.0 | 3, in memory | 3.58, 3.17, 2.32 | 1.10 to 1.66 µs | |
| our first working version | 3, in memory | 3.04, 1.83, 1.45 | 1.31 to 2.70 µs | |
| Redis, without failover | 3, in memory | 0.77, 0.61, 0.67 | 4.61 to 5.95 µs | 3,008 ms |
| a prototype of ours that handles no faults | 3, in memory | 4.93, 6.50, 3.61 | 0.60 to 1.02 µs | |
| **embedps** | 1, in memory | 7.35, 7.08, 8.50 | 0.43 to 0.49 µs | |
| embedps 0.1.0 | 1, in memory | 7.09, 7.65, 7.54 | 0.48 to 0.52 µs | |
| ps-lite, with SGD | 1, in memory | 8.22, 5.71, 7.96 | 0.44 to 0.61 µs | 3,180 ms |
| PyTorch RPC | 1, in memory | 4.10, 4.62, 4.07 | 0.80 to 0.92 µs | 3,016 ms |

```sh
make benchmarks OPTIONS='--parts top pause --seconds 5'
```

![While a server is paused, steps wait 3 s with PyTorch RPC and Redis, and under 40 ms with embedps](../../benchmarks/results/pause.png)

**The top rate is no higher than that of 0.1.0,** within the spread of these runs. On disk it is mostly the disk's rate for new blocks, and acknowledgements then take
1.5 to 4.2 s at the 99th percentile, against 1.8 to 1.9 s in 0.1.0. Our first version was faster there in two runs of three.

By the medians, all four of our targets against the others are **missed:**

| | Measured | Our target |
|---|---|---|
| CPU of three copies, against the prototype's | 1.57 | 1.3 at most |
| rows of three copies, against PyTorch RPC's one | 0.76 | over 1 |
| rows of one copy, against ps-lite's | 0.92, and ahead in two rounds of three | over 1 |
| rows of three copies with int8, against ps-lite's one | 0.75 | 0.8 |

Redis 7.0 runs SGD in a module of ours, written in C, and PyTorch 2.14 runs Adagrad on a dense table. Their workers, and ps-lite's, send distinct
IDs, and need not sum gradients. The command does not run ps-lite, which has no package, or the prototype.

## What do more cores give?

Less than their share, on this machine, where the prototype [does little better](0099-cores-and-peers.md). These are top rates in memory, and the ratios are of the medians.

| | Million rows a second | Our target |
|---|---|---|
| four nodes of one core | 3.44 to 3.88 | |
| of two cores | 4.63 to 5.20, or 1.38 times | 1.75 times, **missed**; the prototype gets 1.36 to 1.55 |
| of four cores | 5.80 to 7.19, or 1.86 times | 2.8 times, **missed**; the prototype gets 1.63 to 2.11 |
| one shard, on three nodes of six cores | 5.14 to 5.49 | 15, **missed** |
| the same with int8 | 7.93 to 9.12 | 28, **missed** |

```sh
embedps bench --durability memory --no-pause --warmup 1s --seconds 4 --threads 4 --workers 32
embedps bench --durability memory --no-pause --warmup 1s --seconds 4 --shards 1 --nodes 3 --threads 6 \
    --rows 39000000 --ids-per-step 1200 --workers 56
```

In one run, the leader of such a shard was killed under 4.2 million rows a second, and came back empty. From then on no step
waited over 27 ms, and the replicas ended identical. The rebuild took 69 s, of which the last 7 were without load. That **misses** our target of 60 s.

## What does a row cost?

These are from the runs at 0.64 million rows a second on disk, and 2.25 million in memory.

| For each row | Three copies on disk | Three copies in memory |
|---|---|---|
| CPU of all servers, for a pull and a push | 1.85 to 2.04 µs | 1.14 to 1.25 µs |
| the same in 0.1.0 | 1.90 to 2.11 µs | 1.19 to 1.35 µs |
| CPU of the client | 0.47 to 0.52 µs | 0.44 to 0.47 µs |
| bytes that the servers send | 785 to 794 | 785 |
| bytes written to disk, with a whole round of checkpoints | 933 to 971 | not measured |
| bytes of memory, in each copy | 290 | 290 |

We aimed to halve the servers' cost, and that is **missed.** So is our target for the disk's share, 250 ns at equal load: slightly older code [spent 520](../decisions/0100-new-blocks.md).

## How long does PyTorch wait?

`benchmarks/torch_step.py --compute-ms 150` looks up 600,000 IDs a step with `prefetch`, on the CPU, and sleeps where the dense
layers would be. It gives the training thread's time in embedps, apart from pooling and its gradient. These are the ranges of
three runs of 30 steps, on 32 cores that also ran the three nodes.

| | distinct IDs | median step | one step in ten |
|---|---|---|---|
| one table | 217,000 | 1.7 to 2.0 ms | 5 to 11 ms |
| 26 tables | 301,000 | 3.4 to 4.0 ms | 7 to 11 ms |

That holds only while a pull and a push fit into a step. With `--device cuda` it gives the share of the time in which a GPU idles,
at 50 ms of compute a step. Our target is 10%. These are all the runs on an H200, on three machines whose 16 cores also ran the three nodes, in memory.

| | `prefetch` | with `depth=2` |
|---|---|---|
| one table | 2, **21, 23 and 25%** | 1, 3 and 5% |
| 26 tables | **44, 44 and 49%** | **12 and 30%** |

The pull is what takes the time. With bfloat16 on the wire, one table idled 1 and 5%, and 26 tables with `depth=2` 7%.

## What about larger clusters and other workloads?

On [64 one-core machines](../../benchmarks/results/fleet/README.md#the-third-series), embedps carried 2.3 million rows a second with a p99 wait of 33 to 34 ms, and of 9 ms with prefetch. That is half of what
a program carries that only moves the bytes. The p99 acknowledgement **missed** its 200 ms there, with 309 to 1,149. Earlier runs, mostly on slower machines, missed the target for waiting too.

On 256 such machines, older code of this release carried 7.5 million rows a second and kept the promises, but **the p99 wait was seconds,** and 114 ms at best with prefetch.
There, 3,000 workers on 512 shards held a step every 15 s. No larger cluster has run.

The [earlier series](2580-the-figures-of-0.1.0.md) also has rebuilds of
large shards, overload, skew, more cores, fewer bytes on the wire and ps-lite, and a table of all our targets, met and missed.
