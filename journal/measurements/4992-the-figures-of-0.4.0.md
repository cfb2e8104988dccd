# 4992: The figures that were published with 0.4.0

They were in the manual until [4991](4991-the-closing-timing-of-0.5.0.md) replaced them.

The job is online training. Ten times a second each worker pulls about 10,700 distinct rows, computes for 50 ms, and pushes
their gradients. The table has 16 million rows of 64 floats. Four nodes have one core each and share one disk, on a virtual
AMD EPYC (Zen 3) of 32 cores. *Step wait* is the time that a step waits for its rows and in `push`. *Acknowledgement* is the time until
a push is saved. [The benchmark's README](../../crates/bench/README.md) has the method and the options.

The figures are of release 0.4.0 unless marked. A range covers three runs, and every run of `embedps bench` kept the promises.
A dagger (†) marks a run from a period in which the machine's host withheld CPUs.

## How many rows a second can it sustain?

A load counts as sustained if, for 60 s, 99% of the steps wait at most 50 ms, and 99% of the pushes are acknowledged within 200 ms. Bold figures miss that.

| Three copies | Workers | Million rows a second | p99 step wait, ms | p99 acknowledgement, ms |
|---|--:|---|---|---|
| on disk | 4 | 0.43 | 6†, 7†, 6 | 67†, **436**†, 162 |
| | 5 | 0.54 | 8† | **601**† |
| in memory | 23 | 2.46 | 7, 7, 7; earlier **155**†, **273**†, 7 | 13, 13, 13; earlier 90†, 116†, 13 |
| | 27 | 2.88 | **156**† | 121† |

```sh
embedps bench --workers 4 --seconds 60    # or with --durability memory
```

So in memory, 2.46 million held whenever the host was quiet. On disk no load passed every run, and the shared disk is the limit. The logs took 33 GB, and a restart 8 s.
Not all replicas complete a checkpoint within 60 s; `embedps bench --capacity` runs longer, and finds your machine's limit.

## What does a row cost?

| For each row, with 4 and 23 workers | Three copies on disk | Three copies in memory |
|---|---|---|
| CPU of all servers, for a pull and a push | 2.16 to 2.47 µs | 1.06 to 1.42 µs |
| CPU of the client | 0.42 to 0.49 µs | 0.41 to 0.52 µs |
| bytes that the servers send | 785 | 785 to 791 |
| bytes written to disk, with checkpoints | 996 to 1,033 | 25 to 27 |
| bytes of memory, in each copy | 290 | 290 |

## What does a small step cost?

In steps of 100 IDs, a row costs the servers 4.3 to 4.7 µs on disk, since each message has a fixed cost.

```sh
embedps bench --warmup 1s --seconds 2 --rows 2000000 --no-pause --ids-per-step 100 --workers 24
```

## What do many tables cost?

Spread over 200 tables, a step cost the servers 1.21 and 1.30 times what it did in one, in two pairs of runs. With one table, [the first steps stalled](../../docs/limits.md#speed), and the later ones were still catching up.

```sh
embedps bench --workload real-step --rows 8000000 --threads 4 --period 200ms --warmup 2s --seconds 5 --tables 200
```

## What does eviction cost?

When a tenth of the IDs are new, a full table keeps 93 to 100% of the rate of one with room, and a row costs 8 to 13% more CPU. Those are two runs† of `benchmarks/eviction.py` on release 0.3.0.

## What does overload cost?

Three nodes of one Zen 3 core, in memory, carried at most 2.8 to 4.0 million rows a second in three runs of release 0.3.0. Offered about twice that, they saved 87 to 102% of it, and offered ten times that, 86 to 110%.
A short surge shows less, since workers then pull ahead.

```sh
embedps bench --nodes 3 --shards 3 --rows 500000 --durability memory \
    --workers 500 --drop-overdue --warmup 24s --seconds 10
```

Thousands of workers are harder. [A rig](../../benchmarks/crowd/rig.py) puts 3,000 on one replica set, whose servers sleep for what their packets would cost on slow machines.
The capacity is what 30 workers get. These figures are of the code after 0.4.0. Each is of three runs, with the scenarios side by side on one machine.
Every run kept the promises, and no step failed. Our targets are 90% of the capacity saved, a dip's backlog gone within 75 s, and 1 s for a push to reach the next leader. Bold figures miss them in at least one run.

| Offered, of the capacity | Saved in seconds 40 to 120 |
|---|---|
| 110% | **88 to 91%** |
| 110%, with twelve shards in place of three | **79 to 81%** |
| 200% | **82 to 83%** |
| 1,000% | **83 to 93%** |

Those runs had no election. The backlog waits at the workers, where a push can take a minute or more.

| Offered, of the capacity | Result |
|---|---|
| 80%, with 20 s at half speed | The backlog is gone after **79 s or more**. In two runs, up to 2 s of it were left after 85 s. |
| 75%, with a member paused for 30 s | No backlog is left at its return. The slowest push takes **1.0 to 2.3 s** until then, and up to 4 s afterwards. |
| 75%, with a member cut off for 30 s | The backlog is gone within a second of its return. The slowest push takes **1.8 to 2.4 s** until then, and up to 6.2 s afterwards. |
| 60%, with a member killed | The slowest push takes 0.5 to 0.7 s, and up to 1.2 s after the member's return. |
| 80%, with all workers starting at once | Nothing is saved for 10 s, and **about 30% of the capacity in the first 40 s**, while the first rows are pulled. After that the set saves about 90%. |
| 80%, in lockstep | The set keeps up, but the slowest push takes 45 s. |

```sh
sudo .venv/bin/python benchmarks/crowd/rig.py target/release/embedps dip --load 0.8 --seconds 110
```

[Another rig](../../benchmarks/crowd/sets.py) has four replica sets, and slows one to half speed. The cluster then saves about 40% of the sets' summed capacity. Shards move 45 to 50 s later, and it then saves 73 to 82% in three runs, where our target is 80%.
In an earlier run, four equal sets saved 90% of theirs.

```sh
sudo .venv/bin/python benchmarks/crowd/sets.py target/release/embedps slow --shards 48
```

## What does a failing server cost?

The node that leads the most shards fails, under 0.28 million rows a second on disk, or 1.76 million in memory.
No step failed. Our targets are 100 ms for a step and 1 s for an acknowledgement.

| The node is | Copies | Longest step wait, ms | Longest acknowledgement, ms | All replicas are back after, s |
|---|---|---|---|---|
| killed for 3 s | on disk | 13, 13† | 426, 460† | 1.9, 1.8† |
| | in memory | 24, 71†, 14 | 471, 453†, 469 | 2.7, 3.0†, 2.5 |
| paused for 3 s | on disk | 12, 14† | 466, 448† | 0.2, 0.2† |
| | in memory | 17, 16† | 473, 470† | 1.0, 0.9† |
| slowed tenfold for 5 s | on disk | 12, 24† | **1,360**, 561† | 0.0, 0.1† |
| | in memory | 22, 18† | 485, 479† | 1.1, 1.5† |
| partitioned for 3 s | in memory | 16, **805**† | 484, 603† | 1.3, 3.4† |

```sh
embedps bench --rows 4000000 --warmup 1s --fault-after 1s --workers 3 --seconds 6 \
    --fault kill --fault-for 3s   # or pause, slow or cut; in memory, with --durability memory --workers 19
```

## What does a split cost?

Splitting the standard job from 8 to 64 shards took 73 to 81 s, in memory mode at about half of its capacity, on Zen 3. In three runs the longest
step waits were 112, 70 and 49 ms, and the p99 was 18 to 22 ms. No step failed.

```sh
embedps bench --durability memory --workers 11 --seconds 85 --fault-after 2s --split 64
```

## What does an upgrade cost?

We upgraded from 0.3.0, rolled back, upgraded again and finalized, while its workers trained 0.34 million rows a second in a table of 1 million. No step failed.
On a shared AMD EPYC, the longest step waits of three runs were 22, 19 and 34 ms node by node, 25, 36 and 42 ms in memory mode, and 48, 73 and 56 ms zone by zone.

```sh
make promises SCENARIOS='upgrade-timed.*' OPTIONS='--jobs 1 --repeat 3'
```

## What do the fixes since 0.3.0 cost?

The two releases took turns, three times each, on one machine. The median top rate of 0.4.0 is 11% lower, and it was lower in each pair, though the ranges overlap.
The other sections were measured before most of these fixes.

| | 0.3.0 | 0.4.0 |
|---|---|---|
| top rate in memory, million rows a second | 3.00†, 3.77†, 3.12 | 2.78†, 3.44, 2.69 |
| 16 workers in memory: p99 step wait, ms | 5†, 20†, 6 | 7†, 7, 6 |
| the same: servers' CPU for a row, µs | 1.08†, 1.44†, 1.18 | 1.29†, 1.26, 1.10 |
| 4 workers on disk: p99 acknowledgement, ms | 54†, 66†, 30 | 108†, 78, 60 |
| the same: resident bytes for each copy of a row | 297, 297, 298 | 298, 299, 298 |
| steps that failed when a node was killed | 0, 0, 0 | 0, 0, 0 |

```sh
embedps bench --durability memory --no-pause --seconds 15
embedps bench --durability memory --workers 16 --seconds 20
embedps bench --workers 4 --seconds 20
embedps bench --rows 4000000 --durability memory --workers 12 --warmup 1s --seconds 6 \
    --fault kill --fault-after 1s --fault-for 3s
```

Some fixes also cost availability: calls wait or fail where they used to answer wrongly. The [upgrade steps](../../docs/upgrading.md#what-you-may-have-to-change) list them.

## How does it compare?

Every system gets the same four cores, and twelve workers step without a pause for 4 s. That gives a top rate, which is more
than can be sustained. The systems took turns. For the last column, one server is paused for 3 s at about 60% of that rate, in one run.

| System | Copies | Million rows a second | Servers' CPU for a row | Longest step wait through a pause |
|---|---|---|---|---|
| **embedps** | 3, on disk | 1.12, 0.69, 0.68 | 1.53 to 1.82 µs | 34 ms |
| **embedps** | 3, in memory | 3.33, 3.43, 3.38 | 1.13 to 1.17 µs | 20 ms |
| the same with int8 on the wire | 3, in memory | 7.17, 5.25, 6.40 | 0.54 to 0.73 µs | |
| Redis, without failover | 3, in memory | 0.68, 0.70, 0.71 | 5.08 to 5.29 µs | 3,013 ms |
| **embedps** | 1, in memory | 9.51, 6.59, 9.75 | 0.38 to 0.56 µs | |
| ps-lite, with SGD | 1, in memory | 9.73, 8.55, 8.96 | 0.37 to 0.42 µs | |
| PyTorch RPC | 1, in memory | 4.96, 4.13, 4.75 | 0.75 to 0.93 µs | 3,014 ms |

```sh
make benchmarks OPTIONS='--parts top pause --seconds 4'
```

Redis 7.0 runs SGD in a C module of ours, and PyTorch 2.14 runs Adagrad on a dense table. Their workers, and ps-lite's, send distinct
IDs, and need not sum gradients. ps-lite runs only if `$PS_LITE` names its source.
