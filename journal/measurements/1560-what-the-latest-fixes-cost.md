# 1560: What the latest fixes cost

**Result.** Small steps cost the servers about 8% more CPU than in 656121a, and the cause was not found. Large steps on disk were a quarter slower on one machine, and no slower on another.
[A later throttle](../patches/1560-a-later-throttle.patch) may win that back. No code was changed.

All runs are `embedps bench --warmup 1s --no-pause`, with the versions taking turns on a quiet virtual EPYC of 32 cores. A to D are four such machines.
"New" is dca2b7f on A. On B, C and D it is dd090af, with the trial's switches set to behave as that commit does.

## Large steps on disk

With `--seconds 6 --rows 4000000`.

| machine | version | million rows a second | p99 step wait, ms | server ns a row |
|---|---|---|---|---|
| A | 656121a | 2.23, 2.65, 2.42 | 99, 85, 99 | 1625, 1448, 1562 |
| A | new | 1.80, 1.84, 1.83 | 302, 382, 310 | 1625, 1556, 1806 |
| B | 656121a | 1.80, 1.93, 1.92 | 126, 346, 333 | 2117, 1399, 1491 |
| B | new | 1.84, 2.05, 1.90 | 279, 390, 319 | 1496, 1358, 1293 |
| B | new, with a later throttle | 2.11, 1.91, 2.02 | 194, 275, 372 | 1771, 1598, 1142 |
| C, `--data /dev/shm` | 656121a | 1.16, 1.93, 2.10 | 301, 220, 97 | 3435, 2036, 1816 |
| C, `--data /dev/shm` | new | 1.49, 2.29, 1.84 | 255, 84, 105 | 2623, 1703, 2106 |
| D | new | 1.79, 1.94, 1.70 | 229, 124, 313 | 1944, 1990, 1789 |
| D | new, with a later throttle | 2.18, 2.31, 1.85 | 106, 244, 320 | 1762, 1456, 1474 |

**A guess.** After A we suspected the [throttle of pushes](../decisions/1411-pushes-keep-to-the-pace-of-checkpoints.md), which starts once a quarter of the log's bound is used.
A trace of one node on B shows that it does start, at 3.2 GiB of 12.8. But it then allowed 2,400 to 4,000 MB a second, and a node logs under 500.
So it held no push back, and hurried no checkpoint.

**What was tried.** The later throttle waits until the log has passed the size that checkpoints plan for, or has room for less than twice the rows.
It passed the stories, `tests/test_log_pace.py`, and 300 seeds each of the default and `--lasting` modes. It was ahead in five pairs of six, and by 22% in the median on D.
The trace does not explain that gain, and D was measured after the last check of the promises had begun. So it is kept as a patch, to be timed in longer runs first.

**The disk may be the cause too.** On C, four `dd` with `oflag=direct` wrote each of the first 12 GiB in 0.5 to 0.6 s. The 14th to 19th took 2.0 to 2.3 s each, and the 20th 0.6 s.
This benchmark logs 13 to 16 GB, so its last seconds fall on that edge. On B the p99 acknowledgement was 2.8 to 4.1 s in seven of nine runs, two of them with 656121a.
Why 656121a escaped three times on A is not known, and the disk of A was not measured. A comparison of versions should write well under 12 GiB, or far more.

## Small steps on disk

With `--seconds 5 --rows 2000000 --ids-per-step 100 --workers 24`, in server ns a row. On B the new version had the later throttle, but this log is too short to start either.

| machine | 656121a | new | change in each pair |
|---|---|---|---|
| A | 3899, 4422, 4265 | 4605, 4912, 4808 | +18%, +11%, +13% |
| B | 6077, 4560, 4761 | 4237, 4732, 4399 | -30%, +4%, -8% |
| C | 4108, 4190, 5350 | 4498, 4533, 5533 | +9%, +8%, +3% |

Seven of nine pairs are worse, and the median is +8%, so the cost is probably real. The servers send the same bytes for a row (1,045 and 1,042).
`perf` shows no new hot function, and the replica crate's own functions have 8.5% of the samples before and 7.7% after.
That says little, because the machine was busy and only the old program was built with link-time optimization.

The second half of the division of `Replica` (the leader, reads, trust, storage and elections) lies between 7748afe and dca2b7f, with three other fixes. On a fourth machine, with `--seconds 3 --rows 500000`,
a row cost 5029, 4794, 4911, 5156 and 4869 ns before it, and 5192, 4495, 5121, 5324 and 4971 after. The median pair is +3%, which is within the spread.
The changes up to 7748afe were not timed by themselves.

## In memory

With `--seconds 8 --durability memory` on A, a row cost 1038, 965 and 1174 ns before, and 1032, 993 and 1074 after. The longest wait through a kill stayed at 12 to 14 ms.

## The system's allocator on a small node

The new version on C with a memory limit of 768 MiB, and `--seconds 2 --rows 500000 --durability memory`. Only the allocator differs, together with each thread's cache of small blocks, which is off with the system's.

| allocator | million rows a second | p99 step wait, ms | server ns a row |
|---|---|---|---|
| mimalloc | 2.40, 2.26, 1.88 | 85, 59, 78 | 1662, 1765, 2108 |
| the system's | 2.00, 2.25, 1.55 | 67, 60, 86 | 1965, 1756, 2495 |

That is +18%, -1% and +18% CPU in short runs. Only nodes under 1 GiB pay it, and there mimalloc held 54 MiB for 9 MiB of live blocks.
