# 2580: The figures of 0.1.0

These are the runs of the first round, with their commits, up to c49e803. [docs/benchmarks.md](../../docs/benchmarks.md) has the present code.

In short: embedps rides out a failing server, and misses most targets for the servers' CPU and rows a second.

Unless noted, the machine is a virtual AMD EPYC of 32 cores that ran nothing else, the servers have four of them, and
the job is the standard one, defined [in the reference](../../crates/bench/README.md#the-job). Like runs there differ by a fifth, and sometimes by half.
`baseline` is 0dce483. The main series ran at commits from 5e4ebda to 4ea33dc, which differ in recovery and in
the copying of replicas. The raw lines of these runs, and of older ones, are in `benchmarks/results` at b37f62a.

## Three replicas on disk

`embedps bench --workers N --seconds S`; `baseline` ran in turn with the commit above it, and 5e4ebda with `--floor --restart`. All 24
replicas completed a checkpoint in each of its windows, and no step failed.

| million rows/s (workers) | commit, window | p99 step wait, ms | p99 acknowledgement, ms | server ns a row | targets met |
|---|---|---|---|---|---|
| 0.32 (3) | 5e4ebda, 200 s | 6 / 6 / 6 | 32 / 32 / 44 | 2,361 / 2,357 / 2,254 | **in all three** |
| | 5655d72, 60 s | 7 / 7 / 7 | 54 / 30 / 159 | 2,211 / 2,332 / 2,287 | **in all three** |
| | `baseline`, 60 s | 18 / 1,936 / 17 | 1,391 / 3,060 / 599 | 3,058 / 2,920 / 3,123 | in none |
| 0.43 (4) | 5e4ebda, 160 s | 11 / 10 / 11 | 467 / 224 / 96 | 2,292 / 2,317 / 2,392 | in the last |
| | `baseline`, 60 s | 5,857 / 5,088 / 2,098 | 6,829 / 6,110 / 2,624 | 2,896 / 2,451 / 4,356 | in none |

So **the capacity is 0.32 million rows a second**. 0.43 million met every target in one run of three, and at 8634c07 in two of four; the
baseline met them in no run at any load. All four nodes share one disk. It takes 1.2 to 2.5 GB/s, and
then for 10 to 30 s at a time only 350 to 550 MB/s, under `dd` as well. Four workers' log alone is 340 MB/s, so those spells are the
tail ([journal 018](../decisions/0018-checkpoint-deadlines.md)). `--floor` is too short to see them. With 4 workers a row wrote about 1,045 bytes, the log
reached 48 GB over all nodes, and a restart took 9 / 18 / 9 s (baseline: 1,296 bytes, 27 GB, and 8 s in an earlier run).

## Three replicas in memory

`embedps bench --durability memory --workers 21 --seconds S --floor`, the two commits in turn. 4ea33dc carried **2.25 million rows a
second** within every target in all three runs, with a checkpoint of every replica.

| commit, window | p99 step wait, ms | p99 acknowledgement, ms | server ns a row | times that run's floor | targets met |
|---|---|---|---|---|---|
| 4ea33dc, 190 s | 14 / 17 / 9 | 22 / 37 / 12 | 1,245 / 1,288 / 1,252 | 1.59 / 1.50 / 1.26 | **in all three** |
| `baseline`, 60 s | 30 / 77 / endless | 19 / 23 / endless | 1,416 / 1,577 / 1,799 | 1.48 / 1.90 / 1.97 | in the first |
| 5655d72, 60 s, without `--floor` | 8 / 11 / 8 | 10 / 14 / 9 | 1,202 / 1,321 / 1,195 | | **in all three** |
| `baseline`, the same | 44 / 218 / 669 | 21 / 28 / 55 | 1,456 / 1,597 / 1,695 | | in the first |

The baseline's third run skipped 379 steps, and its floor has a slower update loop, which flatters it. 24 workers, 2.57 million, were just too
much for the baseline and for dfa2a9e: each missed a target in three runs of three.

## The last code of that round

The figures above predate the last changes. To check those, three commits ran in turn on **another machine**, an idle virtual Intel Xeon of 32 cores, with
`--seconds 15`. That is too short for a round of checkpoints, so it shows only that the later code costs no more.

| | commit | p99 step wait, ms | p99 acknowledgement, ms | server ns a row |
|---|---|---|---|---|
| disk, `--workers 3` | `baseline` | 7 / 6 / 6 | 12 / 12 / 12 | 2,224 / 2,333 / 2,329 |
| | 5655d72 | 7 / 8 / 10 | 11 / 29 / 13 | 2,491 / 2,626 / 2,679 |
| | dc45ae9 | 6 / 6 / 6 | 32 / 87 / 11 | 2,390 / 2,254 / 2,410 |
| memory, `--workers 21` | `baseline` | endless / 1,050 / 568 | endless / 694 / 45 | 1,995 / 1,712 / 1,607 |
| | 5655d72 | 14 / 6 / 6 | 30 / 8 / 8 | 1,199 / 1,140 / 1,119 |
| | dc45ae9 | 10 / 5 / 6 | 17 / 7 / 9 | 1,180 / 1,050 / 1,187 |

On this disk, and in so short a window, the baseline did as well. Unpaced on that machine, in million rows a second
(`make benchmarks OPTIONS='--parts top --seconds 5 --baseline PROGRAM'`):

| copies | dc45ae9 | `baseline` | [peer](#beside-other-systems) | median over the peer's |
|---|---|---|---|---|
| 3, disk | 1.75 / 0.77 / 1.49 | 0.70 / 0.79 / 1.45 | Redis, synced: 0.45 / 0.38 / 0.45 | 3.3 |
| 3, memory | 3.07 / 4.34 / 3.26 | 2.53 / 1.19 / 0.96 | PyTorch RPC, one copy: 3.75 / 4.03 / 4.41 | 0.81 |
| 1, memory | 9.32 / 9.00 / 7.08 | 6.01 / 8.42 / 5.69 | the same | 2.2 |

The last series before the traffic between nodes was redesigned ran at c49e803, on the EPYC again:

| | p99 step wait, ms | p99 acknowledgement, ms | server ns a row | times that run's floor |
|---|---|---|---|---|
| disk, `--workers 3 --seconds 200` | 5 / 5 / 7 | 61 / 47 / 45 | 2,278 / 2,441 / 2,457 | 2.23 / 2.75 / 2.26 |
| memory, `--workers 21 --seconds 60` | **544** / 20 / 18 | **1,043** / 41 / 38 | 1,523 / 1,186 / 1,228 | 1.64 / 1.46 / 1.50 |

With 3 workers on disk, a slowed node held a step for **1,135** / 15 / **1,254** ms. A pause, a kill or a cut held none for over 18 ms.

## Beside other systems

f7932d4, 12 workers with no pause, in windows of 5 s, which are too short for a round of checkpoints. Every run is shown, in the
order of the rounds.

    make benchmarks OPTIONS='--seconds 5 --loads 0.25 0.5 0.75 1 --baseline PROGRAM'

| system | copies | million rows/s | server ns a row, median | longest wait when a server pauses for 3 s |
|---|---|---|---|---|
| embedps | 1, memory | 7.23 / 6.84 / 6.09 | 528 | |
| PyTorch 2.14 RPC, dense table, Adagrad | 1, memory | 3.97 / 4.37 / 3.68 | 938 | 3,011 ms |
| embedps | 3, memory | 2.68 / 3.12 / 3.47 | 1,243 | **15 ms** |
| `baseline` | 3, memory | 2.70 / 2.57 / 2.84 | 1,470 | |
| Redis 7.0.15 with a C module, SGD | 3, memory | 0.67 / 0.76 / 0.70 | 5,102 | 3,013 ms, with no failover set up |
| embedps | 3, disk | 0.55 / 0.61 / 0.58 | 1,598 | |
| `baseline` | 3, disk | 0.36 / 0.36 / 2.08 | 6,943 | |
| Redis, synced | 3, disk | 0.52 / 0.59 / 0.67 | 5,941 | |

- **On disk, so short a run mostly measures the state of the disk:** 0.55 to 2.2 million rows a second, and about 0.6 in 12 runs of 20,
  which is what a slow spell allows. 1ba5820 once got 1.78 / 1.94 / 2.20. Run again in turn with a82971d (`embedps bench --no-pause --seconds 5`),
  it got 1.38 / 0.64 / 0.84 / 0.64 against 1.84 / 0.65 / 1.26 / 0.64. Overloaded like this, each held elections in one run of the four.
- In memory, embedps was 1% behind the baseline in one round, and 21 and 22% ahead in the others. Its unpaced workers run further ahead of
  their pushes: the p99 acknowledgement is 0.32 to 0.37 s, against the baseline's 0.21 to 0.33. The peers keep one push in flight.
- Each pause is one run, at about 60% of that system's own top rate. The peers' workers send distinct IDs and need not
  sum gradients.

**ps-lite** has no package, so the command does not rerun it. Its commit 15b8adf, with a hash-table handler, ZeroMQ 4.3.4
over TCP and batches prepared beforehand, ran in turn with 58d8687 for 8 s each. This was on an otherwise idle virtual Intel Xeon of
32 cores, four of them the servers'. Earlier sets, on busy cores, had ps-lite ahead too.

| | million rows/s | server ns a row, median |
|---|---|---|
| ps-lite, 1 copy, SGD | 9.75 / 11.64 / 11.74 | 325 |
| ps-lite, 1 copy, Adagrad | 8.48 / 9.50 / 10.78 | 376 |
| embedps, 1 copy | 8.87 / 9.53 / 9.62 | 402 |
| embedps, 3 copies in memory, `--wire int8` | 5.98 / 6.08 / 7.09 | 654 |

## Under a fault

0a0ed59 and `baseline` in turn; every run is shown, and no step failed. Each figure is the worse of the 10 s after the fault
and the 10 s after its end. In memory, 17 workers are 1.8 million rows a second, 80% of the most that has met the targets. On disk
(`--workers 3 --warmup 8s`) the load is the whole capacity, 0.32 million.

    embedps bench --durability memory --workers 17 --fault kill --fault-after 1s --fault-for 3s --seconds 14

| | for 3 s, a node is | longest step wait, ms | longest acknowledgement, ms | all replicas back after its end, s |
|---|---|---|---|---|
| memory | paused | 31 / 21 / 27 | 575 / 591 / 531 | 4.7 / 3.3 / 2.3 |
| | paused, `baseline` | 522 / 56 / 64 | 844 / 730 / 568 | 9.1 / 8.1 / 7.8 |
| | slowed tenfold | 39 / 18 / 30 | 352 / 265 / 255 | 12.2 / 4.9 / 1.2 |
| | slowed, `baseline` | 2,851 / 2,448 / 2,576 | 3,541 / 3,384 / 3,530 | 7.4 / 1.7 / 4.8 |
| | killed | 51 / 25 / 27 | 627 / 566 / 481 | 11.8 / 10.3 / 8.3 |
| | cut off | 37 / 21 / 27 | 576 / 576 / 639 | 6.4 / 4.6 / 6.8 |
| disk | paused | 15 | 547 | 0.3 |
| | slowed tenfold | **272** / 17 / 14 | **1,133** / 399 / 975 | 0.1 / 0.0 / 0.0 |
| | killed | 14 | 658 | 5.8 |
| | cut off | 14 | 574 | 1.1 |

A slowed node is the weak case. Besides the miss on disk, whose cause is not known, it made a step wait **216 ms** in memory in one run of three at
4cc8544, and a push 1,069 ms in one of three at 91c4b37. In nine more runs of 4cc8544 and of bec2ba3 in turn, in memory, the longest wait was
15 to **618 ms** against 17 to 34. A slowed node took 2.5 to 5.1 s to catch up at bec2ba3, against 0.8 to 2.2, but 3 s is close to what the nodes' log caches hold.
At 08e5bbb it took 0.8 to 1.1 s, and 1.4 to 2.6 after a cut ([journal 036](../decisions/0036-lagging-replicas.md)). Just before that commit, one slowing of three made a step wait **214 ms**.

Slowed for 10 s on disk (`--workers 3 --warmup 6s --fault slow --fault-after 1s --seconds 15`), in three series of two commits in turn:

| | longest step wait, ms | longest acknowledgement, ms |
|---|---|---|
| 6460609 | 14 / 17 / 15 | 850 / 472 / 468 |
| e83a660 | 23 / 14 / **396** | **1,098** / 568 / **1,425** |
| `baseline`, just after a run of 60 s | 1,912 / 2,015 / 2,038 | 2,705 / 2,686 / 3,039 |
| 5655d72, the same | 17 / **2,284** / **308** | 418 / **1,478** / **1,121** |
| 6460609 | **567** / 16 / 45 / 16 | **1,555** / 601 / **1,012** / 930 |
| 240745b | 16 / 15 / 14 / 14 | 564 / 461 / 615 / 418 |

Since 5655d72 a slowed node is no longer handed the lead again and again ([journal 039](../decisions/0039-slow-leaders.md)). That commit's own two misses
are not explained, and nothing since was aimed at them. The disk's slow spells are a guess.

In memory mode a node that is away for much longer than 3 s, or for that long under 2.0 million rows a second, has replicas copied anew.

## Fewer bytes, more cores, larger jobs

Single runs of `embedps bench --durability memory --no-pause`, for 6 s at 80fa054 and 5 s at d6f6b36:

| options | server cores | million rows/s (server ns a row), 80fa054 | d6f6b36 |
|---|---|---|---|
| none | 4 | 2.63 (1,503) | 3.36 (1,186; the floor was 805) |
| `--wire bfloat16` | 4 | 3.87 (1,021) | |
| `--wire int8` | 4 | 5.14 (777) | |
| `--workers 36 --threads 4` | 16 | 5.57 (2,659) | 5.43 (2,702) |
| `--workers 36 --nodes 16 --shards 16` | 16 | | 6.14 (2,534) |

Sixteen separate nodes gain little more than four nodes of four threads, and a row's cost doubles in both. That points
at what the cores of this machine share, more than at the threads ([journal 019](../decisions/0019-threads.md), which has later
runs). Also single runs, at 80fa054:

- **Overload.** `--durability memory --workers 44 --drop-overdue --seconds 12` offers 4.7 million rows a second. It got
  3.22 million, with 299 resident bytes a row and no election.
- **One Python worker.** `benchmarks/full_step.py --seconds 10` made 10.00 steps of 600,000 IDs a second on 1.79 cores. Its wait
  had a median of 41 ms and a p99 of 52.

At 4ea33dc, in one run, **a shard of 39 million rows** was rebuilt in 30.4 s under 0.80 million rows a second (55.9 s at 80fa054). Around the kill, the longest
step wait was 15 ms and the longest acknowledgement 469 ms; memory peaked 5% above the rows' own.
(`--shards 1 --nodes 3 --rows 39000000 --durability memory --workers 7 --fault kill --fault-after 2s --fault-for 1s --seconds 120`)

## Every target

| target | reached | |
|---|---|---|
| a node paused, killed, slowed or cut off: step wait within 100 ms, no error | 14 to 51 ms in 17 runs of 18 at 0a0ed59; slowed on disk, within it in 7 runs of 10 from e83a660 on, and up to 2,284 ms; no error | met but for a slowed node, which **sometimes misses** |
| and every push acknowledged within 1 s | 255 to 975 ms in those 17; within it in 6 of those 10, and up to 1,478 ms | the same |
| p99 step wait within 50 ms during checkpoints | 6 to 11 ms on disk, 9 to 17 in memory | met |
| the same during a rebuild | 11 to 30 ms | met here; not on slow links ([journal 033](../decisions/0033-copy-pace.md)) |
| the same while a table grows | 6 ms with `--new-ids 10` and 10 workers, in memory; 144 with 30% new IDs, on busy cores | met at 10% |
| busy and healthy: no election, at most 5% of pulls hedged | none, and at most 0.1%, in the nine long runs | met; not with an overloaded disk, and one later run of six had two elections |
| disk: 70% of what the disk allows | 18 to 31% of the floor's disk; about 50% of a disk of 520 MB/s | **missed** |
| disk: CPU within 1.4 times the floor | 1.7 to 2.8 times with 4 workers | **missed** |
| disk: 5 times synced Redis | level with it on the slow disk; 3.4 times on the fast one, at 1ba5820 | **missed** |
| memory: CPU within 1.25 times the floor | 1.26 to 1.59 times | **missed** |
| memory: faster than PyTorch RPC with one copy | 0.78 times | **missed** |
| one replica: faster than ps-lite with SGD | 0.82 times; level with its Adagrad | **missed** |
| one replica: 2.5 times PyTorch RPC | 1.7 times | **missed** |
| stretch: three replicas with fewer bytes as fast as ps-lite | 0.52 times | **missed** |
| 300 bytes a row and replica; 20% more in a checkpoint or rebuild | 290; a peak of 299 through checkpoints; 5% more in a rebuild | met |
| nodes of 4 cores give 3.2 times nodes of 1 | about 1.6 times, unpaced | **missed** |
| one Python worker: 600,000 IDs ten times a second on 4 cores | on 1.79 cores | met |
| 30 tables cost as many messages as one | 24 requests in both ([journal 012](../decisions/0012-sixteen-bits.md)) | met |
| busiest node within 1.15 times the mean | 1.01 to 1.04; `steep` 1.02 to 1.04 ([journal 016](../decisions/0016-hot-shards.md)) | met |
| `hot-shard`: load moves away from its nodes | busiest node 1.04 to 1.11 times the mean, from 1.3 (the same) | met |
| `hot-shard`: other shards keep their p99 | 4.2 ms against 3.9, with 10 workers in memory | met, in one run |
| at twice capacity: 90% of its goodput, flat memory | `--surge 50` got 3.08 million rows a second, and memory moved by 3% | met in memory, in one run |
| normal waits within 10 s after an overload | 0.3 s | met there. With 3,000 workers on 64 machines, an overload's last push was saved within 13 s ([journal 042](../decisions/0042-leeway.md)) |
