# 5022: Where a row's CPU goes on Emerald Rapids, and what moves it

This study was made on release 0.4.0 (41a38813), and added to the journal later. Its target A became [4630](../decisions/4630-stripes-without-a-stall.md), B became [4631](../decisions/4631-more-turns-for-an-idle-node.md) and [4763](../decisions/4763-turns-for-a-lone-worker.md), D became [4762](4762-what-a-part-still-costs.md), and E became [4761](../decisions/4761-stripes-side-by-side.md).
[4742](4742-parts-and-messages-apart.md) refitted the sizing. *The large job* is that of 3,000 workers on 513 servers.

**Twice the rows for a core is out of reach on the standard job in float32.** A row costs the servers 940 ns here, and half of that is below this
processor's roofline. With every update skipped, a row still costs 0.64. The best safe combination costs **0.93**, or 0.82 on a smaller table.

**The large job is in better shape than `docs/sizing.md` says.** A further part costs 23 to 31 µs, not 185. Fewer shards save 14 to 31%.

## Method

The machine is a shared virtual Xeon, of which twelve cores were used. It has no hardware counters. Single runs differ by a fifth.
A ratio is the servers' CPU for a row against 41a38813, so less is better.

- **Pairs** are whole runs of 2 to 4 s, in turn, with the promises checked and the replicas compared.
- **Slices** throw a switch on all nodes every 200 to 400 ms, in shuffled order. Each figure is one run's median of 7 to 16. Take 3% for noise.

[The patch](../patches/5022-switches.patch) applies to 41a38813, and `X=lend=1,warm=3` sets its switches. It is throwaway code. The test suite and TLS were not run with it.
One run of slices ended with unequal replicas, as its `skip` must cause. It gave the figures for `skip` and `lend=2`, and some for other switches. All other runs ended with identical replicas.

## The roofline

| | ns | runs |
|---|--:|--:|
| sending and receiving 264 bytes: cached / cold | 85 / 152 | 3 |
| the same cold, by `vmsplice` / by `MSG_ZEROCOPY` | 97 / 273 | 3 |
| a slot and a row, at random, on four cores | 61 | 1 |
| **three hops and four row operations: cached / cold** | **500 / 700** | derived |
| `embedps bench floor`, three copies: memory / disk | 691 / 764 | 1 |
| `rows_floor`: `plain=1` / `lifo=1` / `lifo=1,eager=1` / `best=1` | 859 / 732 / 685 / 507 | 3 |
| **41a38813,** standard, in memory, at 4.15 M rows/s | **940** (873 to 1,053) | 6 |

So the program is within about a tenth of the plain C program, which had 8 M rows and did not run in turn with it. `best=1` reuses every buffer at once, which a follower may not do (see `evict` below).

## Where it goes

These are server ns a row, from one profile each. "Light" is 2 M rows at 0.42 M rows/s. "Set" is three nodes of three cores.

| | standard, memory | light, memory | light, disk | set, 3 shards, parts of 917 | set, 192 shards |
|---|--:|--:|--:|--:|--:|
| the kernel's copy on receipt | 152 | 132 | 148 | 172 | 132 |
| its copy on sending | 61 | 58 | 61 | 97 | 101 |
| getting and zeroing socket pages | 87 | 73 | 99 | 83 | 97 |
| the rest of TCP | 121 | 176 | 238 | 106 | 187 |
| waking, polling, other kernel work | 17 | 87 | 138 | 99 | 149 |
| waiting for records | 209 | 176 | 150 | 187 | 146 |
| finding slots | 97 | 80 | 115 | 109 | 175 |
| hashes and addresses | 37 | 46 | 44 | 70 | 92 |
| arithmetic and gathering | 123 | 128 | 142 | 174 | 191 |
| `memset`, `memmove` | 47 | 63 | 81 | 54 | 254 |
| allocator | 24 | 61 | 103 | 30 | 361 |
| replica logic | 30 | 103 | 143 | 19 | 470 |
| tasks and queues | 51 | 147 | 196 | 63 | 529 |
| codec, screening, sections | 37 | 63 | 118 | 40 | 376 |
| log thread: packing, checksums, encoding | | | 238 | | |
| log thread: write 106, sync 63, mark 31, other | | 10 | 232 | | |
| checkpoint thread | | | 54 | | |
| **all** | **1,093** | **1,403** | **2,300** | **1,302** | **3,264** |

- **In memory the kernel takes 40%, the rows 43%, and everything else 17%.**
- The wait for records falls on a record's first prefetch. That points at page walks, as under a host with 4K pages. Our tables do get huge pages.
- **The disk adds about 730 ns** at equal load: 2,069 against 1,337, as medians of three. Another 400 of the disk's usual figure is only the light load.
- **tmpfs does not isolate the CPU.** It cost 3,518 ns, of which 1,000 went on new pages. The main thread took the same on both, 1,779 and 1,773.

### Shards

One set on 4 M rows, in memory, as medians of three. The workers' three cores were nearly full, so trust the costs and not the rates.

| rows a step | shards | rows a part | server ns | worker ns | M rows/s |
|--:|--:|--:|--:|--:|--:|
| 2,650 | 3 | 883 | 1,039 | 364 | 8.1 |
| | 12 | 221 | 1,293 | 471 | 6.2 |
| | 48 | 55 | 1,732 | 606 | 4.4 |
| | 192 | 14 | 3,158 | 1,214 | 2.4 |
| 916, as in the large job | 1 | 916 | 1,190 | 499 | 5.8 |
| | 3 | 305 | 1,276 | 448 | 6.3 |
| | 6 | 153 | 1,428 | 556 | 5.2 |
| | 16, as in `docs/sizing.md` | 57 | 1,710 | 647 | 4.4 |

A further part costs the three servers 30 to 31 µs together, or 23 on nodes of one thread. No function of that cost stands out.

The formula's 185 µs was fitted on one-core machines with dear packets, but a set's parts share their packets. At 1,710 ns, the large job needs **32 cores a server** at
half load, not 90. That is derived from loopback, 56 workers and small tables, and must be checked between machines.
With 16 shards each deciding thread takes 100 ns a row. So a node would stop near 10 M rows/s, and a machine needs three.

### Cores

One node with one copy, and parts of about 910 rows. Medians of three.

| M rows/s (ns a row) | 1 core | 3 cores | 6 cores |
|---|---|---|---|
| one shard | 3.0 (338) | 6.6 (412) | 7.6 (564) |
| six shards | 3.0 (329) | 7.7 (375) | 12.0 (440) |

So six cores give four times one. One shard gives 2.6 times, leaves 1.7 cores idle, and spends 101 ns a row on waking, against 29.

### The loss since b4c82adb

It is 7% here, as the median of nine pairs (0.99 to 1.24). **Its cause was not found.** Two profiles show no new function.
In three of the four worst pairs, 41a38813 hedged 3 to 4% of its pulls, and its p99 acknowledgement was about 200 ms or more. A lagging follower is therefore a suspect.

## Each idea by itself

The standard job in memory, unless stated.

### Built

| idea (switch) | ratio | how measured |
|---|---|---|
| **entries sent by reference** (`lend=1`) | **0.92, 0.94, 0.95, 0.95** | slices |
| the same on disk | 1.02 | slices |
| answers too (`lend=2`, unsafe) | 0.99 | slices |
| PGO: 4 M rows / 16 M / on disk / one set | 0.89 / 0.99 / 0.89 / 1.00 | 5 / 3 / 3 / 3 pairs |
| fat LTO with `target-cpu=native` | 0.98 | 4 pairs |
| no zeroing, and the last freed buffer first (`nozero`, `warm`) | 0.99, 1.01, 1.01 | slices |
| **PGO, `lend=1` and those buffers:** 16 M rows | **0.93** (0.84 to 0.97) | 6 pairs |
| the same: 4 M rows / on disk | 0.82 / 0.92 | 5 / 3 pairs |
| the same without stripes, on one set: 3 / 16 shards | 0.94 / 1.02 | 3 pairs |
| workers send to all three replicas (`fan`) | 0.99, **and 1.38 for workers** | slices |
| prefetches rolling through the arithmetic, in AVX-512 (`flow`) | 0.99 to 1.08 | slices, 11 settings |
| no packing of the log (`nopack`) | 0.98, with 10% more bytes | 3 pairs |
| bfloat16, unpatched / with the combination | 0.73 / 0.66 | 3 pairs |

- **Sending by reference gave no wrong answer this time.** The receiver reports how many bytes it has read, and the sender holds its buffers until then.
  One kill and one pause kept the promises. It needs plain TCP, and the prototype leaks what is lent when a connection breaks. It was measured only on loopback.
- **Sending to all replicas** cuts the servers' sent bytes from 785 to 258, and triples each worker's. In one profile it saved about 145 ns of sending, and paid 61 for the checksums that keep replicas identical.
  Without checksums, `rows_floor` gains 20%. Consider it only where the servers' links are the limit.
- **Rolling prefetches** are bit-identical, and took 0.8 of the time in a bare loop ([`loops.c`](../patches/5022-loops.patch)). In the server, two thirds of that loop's samples stayed on one prefetch.
- **PGO** needs the `llvm-profdata` of rustc's LLVM. Two functions of `Checkpoints` had absurd counts, which had to be dropped from the profile.

### Bounded by emulation

| idea | at best | how |
|---|---|---|
| one part, entry and session for a set, in place of 16 / 192 | **0.69 / 0.33** | one shard / three shards, 3 pairs |
| followers free an entry once it is applied (`evict`) | 0.93; with `lend=1` 0.85 to 0.88 | slices |
| a third replica that applies nothing (`skip=1`) | 0.90 | slices |
| one that applies 32 parts at once, sorted | 0.83 to 1.04 of its own updates | `loops.c`, 9 runs |
| one that receives changed rows every 150 ms | 0.89 | `rows_floor`, 3 pairs |
| two copies only, which gives up a replica | 0.69 | `rows_floor`, 3 pairs |
| eight ranks merged on their host | 0.81 of the rows; 0.88 of the CPU for an ID | 3 pairs |
| hot rows side by side (`dense`) | rows take 34% in place of 37 to 43% | one profile |
| no mark (`nomark`), on disk | 0.99 | slices |
| checkpoints of changed rows only | 0.93 of the disk's bytes | derived: 69% change in 3 minutes |

`evict` is not acceptable: in memory mode, a new leader could then help a lagging follower only with a whole copy.
The log already writes with `O_DIRECT`, and vector instructions are already chosen at run time.

## The two oddities

**The stall of 4 s is the division into stripes.** 8 M rows on 512 shards are 15,625 each. `prepare_for` in `crates/table/src/stripes.rs` adds a push's 925 IDs as if
all were new, which passes 16,384. So the first push has all 512 replicas copy their tables, one at a time under the lock `DIVIDING`, which blocks the node's threads.

| with `--threads 3` | longest step wait, s |
|---|---|
| 8 M rows | 3.7, 4.1 |
| 6 M rows / 10 M rows | 0.8 / 0.7 |
| 8 M rows without stripes (`stripe=100000`) | 0.7 |

A growing table should meet the same stall, since all its shards reach the bound together. Divide a table only when its shard is behind, and never wait for that lock.
Without stripes, 16 shards also cost 0.95 (three pairs). The remaining 0.7 s is unexplained.

**The push of 30 ms is the rate of turns** (`crates/replica/src/link/turns.rs`). A node earns a turn every 15 ms, and saves four. A lone push on disk takes nearly three of each node's.
Once the credit is spent, it waits for the leader's turn and then for a follower's.

| one worker pushes every | median acknowledgement, ms | runs |
|---|---|--:|
| 103 ms | 3.1, and at most 16 | 1 |
| 50 ms | 6.7 | 1 |
| 20 ms | 23.6, 23.4, 23.4 | 3 |
| 20 ms, with no limit (`norate`) | 2.3, 2.3, 2.1 | 3 |

With no limit, syncs rose from 67 to 138 a second, and CPU by 18%. So lift it only while a node is nearly idle.

## Targets

Judge each in turn with 41a38813 on twelve cores, by the median of five pairs or more. In C, discard runs whose servers send under 775 bytes a row: a replica has then lagged, which flatters the cost.

| | target | evidence |
|---|---|---|
| A. longest step wait at the start | **0.25** | built: 0.19 |
| B. median acknowledgement of a lone worker | **0.2**, with C and F no worse | built: 0.10 |
| C. standard, in memory: cost | **0.93**; 0.85 is a stretch | built: 0.93 |
| D. the large job's parts on 16 shards: cost | 0.85 | only a bound: 0.69 |
| E. one shard on six cores: rate | 1.25 | only a bound: 1.58 |
| F. on disk: cost | no worse | 0.92, within the noise |

```sh
embedps bench --workload real-step --rows 8000000 --threads 3 --period 200ms --warmup 0s --seconds 5    # A
embedps bench --nodes 3 --rows 100000 --workers 1 --ids-per-step 100 --period 20ms --warmup 1s --seconds 2    # B
embedps bench --durability memory --no-pause --warmup 1s --seconds 4    # C
embedps bench --workload one-set --threads 3 --rows 4000000 --ids-per-step 1260 --workers 56 --shards 16 --warmup 1s --seconds 2    # D
embedps bench --workload one-set --nodes 1 --replicas 1 --threads 6 --rows 4000000 --ids-per-step 1260 --workers 56 --shards 1 --warmup 1s --seconds 2    # E
embedps bench --rows 2000000 --workers 5 --warmup 1s --seconds 3    # F
```

1. Do A and B first. They are small.
2. Refit `docs/sizing.md` with packets and parts apart, and advise three to six shards for a set. Against 16 they cost 0.79 and 0.86, with no new code.
3. Then do E, since fewer shards need faster ones. D is the alternative to it. One entry for several shards would touch sessions, splits and elections, and gains little beyond 2.
4. C gains 7% for unsafe code and a second build. Do it last, if at all.

Do not build sending to all replicas, a lazy third replica, new prefetch loops or fat LTO.
