# 5021: The servers' roofline, and five redesigns that did not pay

This study was made on 656121a9, before [1660](../decisions/1660-row-loops.md) and [1662](../decisions/1662-stripes-only-when-behind.md), which built its two recommendations. It was added to the journal later, so its number is out of order.

**No redesign that was tried pays.** Run-to-completion, thread-per-core, a chain, one page for a row and a prewritten log were each built into 656121a9 or emulated with it.
None pays. Two small changes do: **specialised row loops** (0.90 of the cost), and **several unstriped Raft groups in place of one striped one** (with the loops, 1.5 to 1.9 times
`one-shard`'s rate). 28 M rows/s on 18 cores is above this machine's roofline. The disk target is limited by the host's disk.

## What has been shown

Judge them in turn with 656121a9 on one machine, as medians of five pairs or more. Single runs differ by a fifth.

| job | measured, whole runs | target |
|---|---|---|
| standard, in memory: cost | 0.91, 0.89, 0.94, 0.87 | **0.92**; 0.85 is a stretch |
| `one-shard`'s traffic on 3 x 6 cores, with three groups: rate | 1.54, 1.89, 1.67 | **1.5** on Zen 5; 1.2 on Zen 3 |
| the same as strictly one group | slices only: 1.07 | 1.05 |
| four nodes of four cores: rate | 0.90, 1.18, 1.03 | no worse |
| on disk: cost | slices only: 0.91, 0.97, 1.03 | 0.95 |
| on disk: load sustained | 0.54 M in 2 runs of 3; 0.64 M in none of 3 | none on this disk |
| `small-steps`: cost | 0.84, 0.91, 0.96, with PGO and `direct` | 0.95; 0.8 is a guess with a new protocol |

## Method

- **Z5** is this 32-core Zen 5 VM. It was quiet for the roofline and the all-core runs. A star marks runs while it was busy, when everything cost up to 1.8 times as much.
- **Z3** is a quiet 32-core Zen 3 VM. It ran only the plain program, PGO and the prewritten log.
- **Slices:** each idea is a switch in the real program. All nodes throw them together every 240 to 450 ms, in shuffled order. A figure is one run's median ratio over 6 to 16 slices.
  The quartiles are typically 0.04 either side. Slices can hide what builds up over seconds, and did so once (`direct`).
- **Whole runs** last 3 to 4 s, in turn with the unpatched binary, with the promises checked and the replicas compared.
- There are no hardware counters, so all DRAM traffic is derived. No patch was tried under faults or TLS.

The switches' code is gone. The machine was measured with [`roofline.c`](../patches/5021-roofline.patch).

## The machine (measured)

Medians of three runs, with 512 MB for each core.

| cores | 1 | 4 | 8 | 16 | 32 |
|---|--:|--:|--:|--:|--:|
| Z5 read, GB/s | 31 | 91 | 126 | 193 | 259 |
| Z5 copy, GB/s | 17 | 51 | 71 | 90 | 99 |
| Z5 random 264-byte update, M/s, huge pages | 58 | 171 | 247 | 359 | 441 |
| the same on 4K pages | 37 | 156 | 252 | 361 | 437 |
| Z3 read, GB/s | 19 | 59 | 77 | 98 | 111 |
| Z3 copy, GB/s | 9 | 25 | 31 | 36 | 40 |
| Z3 random 256-byte update, M/s | 27 | 93 | 138 | 193 | 221 |

- **The two kinds differ 2.5 times in bandwidth.** On Z5, today's program gets **3.3 times** from four times the cores (3.53, 3.99, 3.54 against 12.49, 11.33, 11.56 M rows/s).
  Journal 099's 1.9 was on Z3.
- The host seems to use 4K pages. Cached lines take 10 ns when adjacent and 26 to 33 when a page or more apart, though on huge pages (one run). A miss in 3.5 GB takes 340 ns.
  At that size, a slot and an update take 39 ns on four cores and 61 on sixteen.
- vCPUs are not SMT pairs. Multiplies a ns are 9.2 alone, and 8.0 with all 32 busy; the slowest then had 4.5 (one run). A line's round trip between cores is 479 ns at the median,
  and under 150 for only 38 pairs of 496. So most cores share no cache.

Loopback TCP on Z5, with four streams. These are CPU ns for 264 bytes, as medians of three.

| | send | receive |
|---|--:|--:|
| 256 KB writes, hot | 58 | 33 |
| cold | 85 | 47 |
| cold, 16 streams | 105 | 60 |
| hot, 64 KB / 1 MB writes | 79 / 51 | 45 / 31 |
| hot, socket buffers of 128 KB / 4 MB | 72 / 51 | 56 / 28 |
| `vmsplice`, cold | 32 | 43 |
| `io_uring`, hot | 56 | 31 |
| `MSG_ZEROCOPY` / `io_uring` zero-copy, hot | 100 / 96 | 46 / 46 |

One cold stream carries 3.3 GB/s, which is 12.5 M rows/s. A request and its answer cost the server 10 to 11 us, up to 3 KB.

**Disk.** Four writers made durable 1 MB `O_DIRECT` writes.

| MB/s | new | fallocated | rewritten | rewritten, buffered |
|---|---|---|---|---|
| Z5*, rewriting only 256 MB; median of 32 slices | 1,558 | 1,576 | 2,058 | 1,543 |
| its CPU ns for 264 bytes | 59 | 58 | 36 | 119 |
| Z3, files of 18 GiB; each 3 GiB of four runs (fallocated: one) | 435-2,081 | 462-1,746 | **466**-2,539 | |

**Rewritten blocks had slow spells too, in four runs of four.** So journal 100's "slow only for new blocks" does not hold for a log of real size. I guess that the host throttles write-back.

### The limits (derived)

| DRAM bytes a row, if nothing is cached | |
|---|--:|
| the minimum: three updates and a gather, with their slots | 2,240 |
| three sends and three receives | 3,170 |
| payloads read again, the answer, page tables | 1,560 |
| **today's servers, at most** | **7,000** |
| with the benchmark's clients | 9,300 |

That allows about 8 M rows/s on Z3, and 20 M on Z5. On Z3, every balanced layout of 18 cores gave 6.0 to 7.4 M, even 18 separate processes.

| job | roofline | today |
|---|---|---|
| in memory | 3 hops and 4 row operations: 430 ns hot, 550 cold | 970-1,100 ns |
| on disk, in a slow spell | 470 MB/s over 700 to 970 bytes: 0.48-0.67 M rows/s | about 0.54 M |
| `one-shard` | one stream 12 M; the leader's six cores 18 M; the deciding thread 18 M; all 18 cores 24 M | 6.0-7.0 M |
| `small-steps` | four exchanges, the rows and the log: roughly 1,400 ns a row | 4,800-5,300 ns |

## Where the distance is (measured)

One `perf` profile each on Z5, in server ns a row.

| | in memory | on disk*, 0.65 M/s | `one-shard` | `small-steps` |
|---|--:|--:|--:|--:|
| finding rows, mostly stalled on a page's first prefetch | 363 | 317 | 371 | 486 |
| arithmetic | 160 | 194 | 235 | 337 |
| the kernel's copies | 191 | 145 | 176 | 279 |
| the rest of TCP and the kernel | 268 | 420 | 295 | 1,172 |
| waking and sleeping | 14 | 152 | **288** | 248 |
| logic, tasks, codec, allocation | 185 | 520 | 280 | **2,633** |
| the log's thread | 1 | **431** | | 746 |
| checkpoints | | **341** | | 180 |
| all | 1,180 | 2,521 | 1,648 | 6,083 |

The disk run had 4 M rows and logs of 2.5 GB, so its checkpoints wrote about 400 bytes a row in place of 257. That load cost 1,553 ns in memory. `one-shard` had 12 M rows here.

- **In memory,** the distance from the cold roofline is 370 ns in the rows, 185 in bookkeeping, and only 80 in the kernel. Keeping payloads hot could save 120 at most.
- **`one-shard`** leaves cores idle: the leader uses 4.7 of six, and followers 3. The leader spends 1.2 on sends to its peers. Stripes seem to cause most of the wake-ups.
- **`small-steps`** has no hot spot. With 4, 8 and 16 shards a step cost 315, 412 and 558 us (Z3, medians of three). So a further part costs 20 us, and 240 are not for parts.

## Each idea by itself

Slices on Z5. Each number is one run. Cost is CPU for a row against today's, so less is better.

| idea (switch) | memory: cost | disk: cost | small: cost | `one-shard`: rate |
|---|---|---|---|---|
| **specialised row loops** (`fast`) | **0.90, 0.89**; 0.87-0.96* in five | 0.91, 0.97*, 1.03* | 0.96, 0.99*, 1.00* | 1.07 |
| the same with AVX2 alone | 0.89, 0.87, 0.94* | | | |
| the reader decides, sends and applies (`direct`) | 0.96, 0.94, 0.98*, 0.91* | 0.95, 0.99* | 0.98, 0.98*, 0.97* | 0.81 |
| no waiting for turns beyond 32 KB | 1.02, 1.02, 1.04*, 1.01* | 1.08, 1.14* | 1.49, 1.38* | |
| apply before commit, with no undo | 1.02, 1.02, 0.97* | 0.99* | 1.01, 1.01* | |
| hot buffers, freed at once | 0.96, 0.97, 0.98* | 0.99* | | |
| **run-to-completion:** those four | 0.93, 0.93, 0.94* | 1.08 | 1.53 | **0.58** |
| entries by reference (`splice`) | 0.98, 0.97, 0.97*, 0.90* | 0.97 | | 1.06 |
| answers too | 0.95, 0.93, 0.94*, 0.89* | 0.95* | | |
| three connections to a follower | | | | 1.02 |
| ID, state and weights on one page, against `fast` | 1.01; no gain* | | | |
| look-ups overlapped with arithmetic, against `fast` | 1.16 | | | |
| a cheaper sort for checkpoints | | 0.95, 1.02* | 0.98* | |
| **the best combination, unsafe parts included** | **0.77, 0.79** | 0.88* | 0.93, 0.93*, 0.91* | 1.26; 1.39 with 12 M rows |

- **One page for a row** skips the index for most rows. It stands in for row hints and for one record, which I did not build. Putting the hot rows side by side saved only 4 to 8%* (two pairs of runs).
- **A chain** gave 6.75 M rows/s against 6.36 and 6.77 without, in separate runs on 12 M rows.
- **One entry and one message for a node's parts** was not built. By the fit above, it leaves 0.76 with four parts, and 0.58 if parts were free (derived).
- **PGO** on Z3, five pairs: `small-steps` cost 3,918-4,329 ns against 4,002-5,033, and memory 994-1,165 against 983-1,664. The medians are 0.94 and 0.88, but the ranges overlap.
- **Fewer bytes beat every design.** Unpatched, bfloat16 cost 846 and 948 ns, and int8 753 twice.

### Groups under `one-shard`'s traffic

M rows/s on 18 server cores. Z3 has three whole runs on 12 M rows. Z5 has 39 M rows, and one run's slices unless three runs are given.

| | Z3 | Z5 |
|---|---|---|
| one striped group (today) | 5.46, 5.57, 5.34 | 6.95, 6.25, 5.96 |
| three striped groups (today, `--shards 3`) | 7.06, 6.67, 6.13 | 8.60 |
| thread-per-core: six groups on 18 one-thread nodes | 6.69, 6.03, 6.14 | 7.73 |
| three / six unstriped groups, 12 M rows | | 10.69 / 10.71 |
| **three unstriped groups with `fast`** | | **10.67, 11.82, 9.94** |

The last has a p99 step wait of 19 to 21 ms, against 27 to 30. Clients pay 650 to 750 ns a row in place of 570 to 660. Under thread-per-core they pay 1,056.
A single group on three nodes of eight cores took 7.4 M, and 9.5 at best with the switches (12 M rows, one run).

### What failed

- **`direct` did not survive whole runs.** With `fast` it cost 1,066, 1,356 and 1,020 ns, against today's 1,104, 972 and 1,103. The p99 wait was 122 to 300 ms, against 48 to 55.
  I guess that it bypasses the intake's turns. So **distrust the 0.77,** which includes it.
- **Sending by reference gave wrong answers.** Two runs that included it broke promises, and a third did not find the replicas identical. I suppose that a buffer was reused while the kernel
  still read it, as journal 071 warns, but did not isolate that. No run without it broke a promise.
- **A bounded, prewritten log is worse.** On Z3, 0.64 M rows/s for 30 s had a p99 acknowledgement of 601, 1,023 and 2,585 ms today. With 6 GB prewritten it was 2,983, 1,766 and 1,912.
  Checkpoints raised the bytes a row from 780-890 to 1,325. Their own files were still new.
- With 112 workers, a follower of the single group fell behind and used only 1.2 cores (one run of the patched binary, left out above).
- Freeing entries at once left replicas catching up for over 120 s in one run. Threads that never sleep gave 0.76 of today's rate.

## Peers

Z5, four server cores, three whole runs in turn.

| | M rows/s | server ns a row |
|---|---|---|
| ps-lite, SGD, my handler, values unchecked | 6.99, 6.44, 6.50 | 466, 491, 495 |
| embedps today, one copy | 9.12, 10.01, 9.54 | 403, 368, 385 |
| the same with `fast` and `direct` | 10.76, 12.03, 12.88 | 330, 309, 290 |
| embedps today, three copies | 3.53, 3.99, 3.54 | 1,104, 972, 1,103 |
| `rows_floor best=1` | 7.81, 7.14, 7.49 | 491, 552, 513 |
| the same with `splice=0` | 7.11, 7.01, 6.93 | 535, 559, 551 |

**The prototype's lead is not fully explained.** Its update takes 50 ns, and my best in the real program 90 to 100. Its batches repeat, and its clients use 180 ns a row against 450.
Without hints, records and hot buffers, its update was no faster than mine (101 to 137* against 116*). Do not set targets by it.

## What it recommended

1. **Row loops** chosen once for a section, without checks for each row. AVX-512 is not needed. Mine are bit-identical with today's, but use `unsafe`, and cover only 64 floats with row-wise Adagrad.
2. **Count shards by cores.** Give a set of three machines at least three shards, and do not stripe while a node has at most two threads for each replica. Keep stripes for a shard that is hot or alone.
   This needs no new protocol.
3. **Tell users the size.** By these rates, 28 M rows/s needs about 16 cores on each of three machines, or fewer with bfloat16. That is extrapolated, and the deciding thread and the single stream will probably need
   two or three nodes on each machine.
4. Correct journal 100, and name the CPU beside every figure on scaling. Judge disk capacity only against the disk's slow rate, measured beside it.
