# 0097: What a row costs, beside the prototype

**Problem.** After [068](0068-the-cost-of-a-row.md) a row was no cheaper than before, and the prototype had never run beside us.

**Where the difference is.** Server ns a row on the standard job, with three replicas in memory. The prototype ran as `best=1,splice=0`.

| | idle Zen 3: prototype | ours | busy Zen 5: prototype | ours |
|---|---|---|---|---|
| kernel | 355, 344 | about 330 | 477, 512 | 646, 694 |
| of that, copies / zeroing pages / waking | | | | 315 / 74 / 42 |
| the rest | 335, 354 | about 640 | 380, 415 | 861, 903 |
| of that, looking up and waiting for rows / arithmetic and scans | | | | 417 / 219 |
| allocator and collections / copying and zeroing / all else | | | | 65 / 36 / 146 |

The idle figures are user and system time, and the busy ones a profile of two runs on 8 million rows. So **most of the gap is not in the kernel.**
On the busy machine the rows are about 250 ns of it, and the rest of our code 230, spread thin. Seven tenths of the lookup's time is on the first prefetch of a slot or a record. That is the walk of the page tables:
following pointers through 16,384 pages took 107 to 167 ns each, though they were 1 MB in all and lay in huge pages. The host seems to use small ones.
With our layout (`hint=0,rec=0`), the prototype's rows cost 352 ns in place of 323 to 343 on the idle machine, and 513 in place of about 390 on the busy one. The 300 ns on the idle machine were not divided further.

**Prefetches were being dropped.** On Zen 5 the profile showed loads waiting for lines that had been asked for long before. In a bare loop of six shards on busy cores,
with the variants in turn in one process, in ns for a gather and an update:

| | 2 million rows | the same in 8 stripes | 3,000 rows, on small pages |
|---|---|---|---|
| before: into the second-level cache | 158, 171 | 95, 106 | 196, 164 |
| slots into the first level | 157, 161 | 92, 102 | 175, 141 |
| records too | 125, 146 | 93, 103 | 172, 138 |
| and records again 12 rows ahead, in place of 3 | 125, 144 | 92, 103 | 112, 114 |
| and a load of each slot in a loop of its own (**kept**, 3ee8d07) | 125, 142 | 93, 103 | 99, 101 |
| the third line with blocks of 64 | 125, 147 | 97, 108 | 154, 132 |

Intel's CPUs keep the second level, which [010](0010-where-the-time-goes.md) chose for them. None was at hand, so the other changes are untimed there.

**Stripes missed a line of every gradient.** A gradient in a message is not aligned, and lies in five lines. Four were prefetched, and without stripes the next row brought the fifth.
With that mended too, `step_cost` on one shared core took 178 ns for a striped update in place of 250, and 150 in place of 152 to 168 without stripes.

**Lost.**

| idea | measured |
|---|---|
| AVX-512 for the rows' loops | 1,892 ns a row against 1,860, and 1,691 against 1,677, in the job on Zen 5 |
| records by raw pointer, without bounds checks | 4 to 6% of the rows' time, so 2% of the job. Not worth `unsafe` |
| prefetching a whole block's gradients first | an update took 157 to 183 ns, against 150 to 178 |
| overlapping the three stages, in groups of 1 to 64 rows | 57 to 90 ns against 57, in a loop in C |

**Result.** On the idle Zen 3, where the level of a prefetch makes no difference, **the standard job gained nothing that shows.** 4b52176 and this with
[098](../decisions/0098-large-requests-take-turns.md) took turns, for 3 s each. All runs kept the promises.

| million rows a second, and server ns a row | before | after |
|---|---|---|
| standard, in memory | 3.18, 3.15, 3.45; 1,157, 1,262, 1,109 | 3.74, 3.25, 2.91; 1,026, 1,197, 1,323 |
| `one-shard`, 12 million rows | 5.53, 5.24, 5.77; 2,074, 2,251, 2,093 | 5.95, 5.54, 5.90; 1,963, 2,145, 2,043 |

On the busy Zen 5 the choice of level alone took the job from 1,939 to 1,588 ns, switched within one run. No idle Zen 5 was to be had.

**Guessed wrong.** That copies, allocation and wake-ups were the gap. And that a prefetch is a request: it is a hint.
