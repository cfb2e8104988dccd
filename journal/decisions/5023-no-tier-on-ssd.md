# 5023: Cold rows stay in RAM, and there is no tier on SSD

This study was made on release 0.4.0 (41a38813), which is what "today" means below, and added to the journal later. The problem was the price of memory, which [a trial](../reviews/5026-a-trial-as-a-user.md#two-billion-rows) put at 7.4 bytes of RAM for each byte of a model.
The two cheaper ways were built: [4632](4632-checkpoints-as-fast-as-the-log.md) makes checkpoints rarer, and [4781](../measurements/4781-the-price-of-a-stored-row.md) plans with less slack.

## Verdict

**Do not build the tier now. Make checkpoints rarer, plan with less slack, and recommend float16.** For 20 billion rows that cuts the price from $894,000 ($499,000 with today's float16) to $276,000. A tier would reach $140,000. On the sizing example it would save no further machine.

**Today's checkpoints wear drives out.** Unless its disk is strained, a node rewrites all rows every 180 seconds, however few have changed (read in `crates/replica/src/node/upkeep.rs`). With the log, each machine of the sizing example writes 67 TB a day, or 34 times its disk (calculated). The docs never mention endurance, and the example's 6.4 GB/s is half of what their own formula gives.

## Numbers

Percent of a step's 20,000 distinct rows that miss, simulated with CLOCK on 20 million rows. Brackets are calculated for LRU on 1 billion.

| Cache | 5% | 10% | 20% | 50% |
|---|--:|--:|--:|--:|
| The large job's skew | 45 (39) | 35 (31) | 26 (23) | 11 (10) |
| OpenEmbedding's | 24 (16) | 18 (12) | 12 (8) | 5 (4) |
| The same, with 5% new IDs, 1% drift | 44 | 35 | 27 | 14 |

New IDs need no read. Draws are independent Zipf, so real traffic may miss less. Every replica applies every push, so all three read every miss.

A Micron 7600 MAX of 6.4 TB has published ratings of 2.1 million reads a second and 3 drive writes a day. I assume half those reads, and 40 TB a day for sequential writes. This is calculated for one set, 1 billion rows, the large job's skew and the design below.

| Cache | 5% | 10% | 20% | 50% |
|---|--:|--:|--:|--:|
| Million rows a second, by one drive's reads | 2.6 | 3.2 | 4.2 | 8.8 |
| By its five years of wear | 0.3 | 0.6 | 1.0 | 1.5 |
| Drive writes a day at 3.2 million (today 32) | 63 | 33 | 20 | 13 |
| Added step wait before queueing, ms | 8 | 6 | 5 | 2 |

OpenEmbedding's skew allows 2.3 to 2.9 times the read-bound rate.

Prices are my assumptions: $4,000 a machine, $10 a GB, $1,500 a drive, with enough drives for five years. Cells give machines of up to 256 GB, machines of up to 1 TB, and the latter's price. "Lean" is the first two of the [cheaper ways](#cheaper-ways), which the tier's lines include.

| Calculated | Machine RAM a row, bytes | Sizing example | 20 billion rows, 10 million a second |
|---|--:|---|---|
| Today | 1,875 | 9, 3, $58k | 147, 39, $894k |
| Today, float16 | 1,110 | 6, 3, $42k | 87, 24, $499k |
| Lean | 1,290 | 6, 3, $43k | 102, 27, $448k |
| **Lean, float16** | 730 | 3, 3, $38k | 60, 15, $276k |
| Tier, 20% cached | 420 | 3, 3, $35k | 33, 9, $176k |
| Tier, float16 | 310 | 3, 3, $29k | 27, 9, $140k |

**Measured on a loaded virtual disk,** in one-second bursts of random 4 KiB O_DIRECT reads:

- io_uring gave 70,000 to 170,000 a second, at 1.6 to 3.1 µs of CPU each. The p99 was 0.6 to 4.4 ms.
- Blocking reads gave 12,000 to 21,000 a thread, at 15 to 20 µs each.

The host probably cached the 1 GiB file. Three replicas sharing this disk could train about 170,000 rows a second. That tests correctness, but not speed.

## Design (untried)

**The checkpoint can be the cold store,** since it holds fixed-width rows in hash order. A row may leave RAM once a finished checkpoint has its latest value. Memory keeps a first hash and a checksum for each 4 KiB, as `crates/table/src/spool/run.rs` does.

The index and marks stay in RAM. A cold row costs **24 to 45 bytes**, plus 4 for expiry and 8 for `max_rows`. Admission and the choice of rows to evict or expire then need no disk. Residency changes no result, so replicas stay identical.

A stage before `crates/node/src/rows/line.rs` pins a job's rows and reads the missing ones asynchronously. Jobs still run in order, and a late answer is still fresh as of its request. A stalled disk fills `apply_bytes`, the lease lapses, and clients ask another replica.

- **Checkpoints** merge the old file with changed rows, and also free memory.
- **Restarts** scan the file for the index, and replay with a cold cache.
- **Copies** must spill pieces while applying entries to them. This is the hardest part.
- **Cuts** pin the old file, because eviction and expiry otherwise need cold rows in mid-apply.
- **Splits and verify** read merged ranges. Followers read at random.
- **The account of memory** must charge updates, which are free today.
- **The simulator** runs row jobs at once. It needs late and failing reads, and unequal caches.

I count **77 existing files**: table 25, replica 27, node 7, store 5, simulator 5, others 8. I guess 6,000 to 8,000 lines.

The traps:

- Changed rows fill RAM, and a committed entry cannot be refused.
- A late read installs a row that has since changed and left again.
- Drafts overwrite the previous checkpoint while reads are under way.
- One bad block costs a replica.
- Memory mode's checkpoints leave rows out, so it gets no tier.
- `deploy/kubernetes` sets the default seccomp profile, which blocks io_uring (from memory).

**No crate fits.** RocksDB 7.8 measured 29 µs of CPU a miss, with blocking reads, and 4.6 µs a write before compaction. That adds 25 µs to a trained row's 2. From memory, fjall and redb block on reads, and foyer is a cache that may drop entries. None would run in the simulator.

## Cheaper ways

| Way | Gain | Size (guessed) | Decision |
|---|---|---|---|
| Checkpoint only as fast as the log grows | Writes fall 28% in the example, and sixfold at 20 billion rows. Restarts replay more. | 5 files | **Build** |
| Less slack: a 90% limit, filled to 85% | 31% less RAM. Today's 1,500 becomes 1,160. | A default, docs, a test | **Build** |
| int8 or fp8 | 36% below float16 | 25 files | No |
| Third replica with only a log | 33% | 50 files | No |
| Third replica on disk | Under 30% | The whole tier | No |
| Mapped table | Unpredictable | 10 files | No |

**Eight bits hurt the model.** I measured the two towers of `benchmarks/quality.py` without a server, for 100,000 steps and one or two seeds, with stochastic rounding and a scale for each row. With row-wise Adagrad, test loss rose by 0.0005 for float16, **0.05 for int8** and 0.18 for fp8. With Adam, it rose by 0.02 for int8 and 0.10 for fp8. Seeds differ by at most 0.005.

A log-only replica leaves one copy of the rows during a rebuild, and reopens elections and invariants 8, 9 and 11.

A page fault measured 23 µs of CPU, would block a thread under the stripe's lock, and dirtied 4 KiB for one row. With rows scattered over pages, a 20% cache misses 50% (calculated).

## Targets

1. With a log, checkpoints write at most 1.2 times the log's bytes. Memory mode keeps its three minutes. A restart takes at most three times today's.
2. A row takes at most 750 bytes of machine RAM in float16, and 1,300 in float32, over three replicas. That holds under a memory cap through overload, a snapshot and a rebuild, with no kill and no refused push.
3. `docs/sizing.md` counts checkpoints and wear, and fits its example on three machines.

Reopen the tier when a user has over 5 billion rows, a trace that misses under 10% at a 20% cache, and real NVMe drives. Then demand 100 bytes of RAM a row in each replica, and 3 million rows a second a set at a p99 wait of 50 ms.
