# 4780: The tail of acknowledgements on disk is the disk's

**The target is missed.** It was half the p99 acknowledgement of the default configuration at 0.6 million rows a second. Two redesigns were built, and neither was merged.
Capacity against the floor was not searched for. In the one run that measured both, the floor was 766 MB/s, or 0.97 million rows a second, and 0.64 million missed the limit of 200 ms.

All runs are release builds without LTO on an otherwise idle virtual AMD EPYC, whose four nodes share one disk with 79 GB free. A throwaway patch logged every operation of the store with its time.
None of this is five pairs with 41a38813: the causes were found by traces, and the ideas were judged by switches in one binary.

## Where the tail comes from

`embedps bench --workers 6 --seconds 40` had a p99 of 283, 226 and 191 ms, with no election and no copy. The logs take 467 MB/s. The disk has two states, and changes between them about every 10 and 20 s.

| The disk is | Checkpoints, MB/s | Mean write and sync, ms | Worst acknowledgement in 2 s, ms |
|---|--:|--:|--:|
| quick | 170 to 260 | 1 to 2 | 23 to 28 |
| slow | 0 to 31, as a rule | 8 to 17 | 60 to 170 |
| at the end of a slow period, for under a second | 0 to 26 | up to 190 for one | 280 to 465 |

- **It is not the checkpoints,** in the first minute. They run at full pace while acknowledgements are at their best, and have stopped when those are at their worst. One write of 7 MB to the log took 187 ms.
- **It is not a lagging follower.** All four nodes' writes slow down in the same milliseconds.
- In a slow period the disk takes little more than the logs need, and the floor's plain writer fell to 307 MB/s. So whether a run has a p99 of 25 or of 200 ms depends on whether it meets such a period. That may be all the difference from b4c82adb, which was not run again.
- **In longer runs, checkpoints do add to it.** Two runs of 75 s had a p99 of 2.3 and 2.7 s, from their third slow period. We suppose that checkpoints were by then too late to pause. With checkpoints the load needs 560 to 610 MB/s on average.

## What was tried

### Entries go to the followers before the leader has synced them

An acknowledgement waits for two syncs in a row. [This patch](../patches/4780-entries-ahead-of-the-sync.patch) sends large pushes at once. A follower writes them, but confirms nothing until an empty append says that the leader has synced too, so the early commit stays as it is.
It passed a sixteenth of the simulator's seeds. The switches changed every second, in two runs of 75 s. Each figure is the median of the worst acknowledgement in 100 ms.

| | Quick disk, ms | Slow disk, ms |
|---|---|---|
| as it is | 22, 22 | 69, 66 |
| entries go ahead | 24, 25 | 52, 55 |
| and the log's files are allocated 16 MiB ahead, which saves 20 bytes of zeros a row | 24, 25 | 74, 50 |
| and a new file needs no sync of the folder and no signpost (unsafe, as a bound) | 24, 25 | 57, 56 |

We had expected half. It gains a fifth on a slow disk and nothing on a quick one, for 10 to 16% more CPU in two short pairs. A backlog takes as long to write in either order, and backlogs make the p99.
That does not pay for an exception to the first invariant. It could on separate disks whose syncs take several milliseconds, which we did not have.

### Checkpoints get ahead while the disk is quick

[This patch](../patches/4780-checkpoints-out-of-slow-periods.patch) lets a log with room pass its span by 4 GiB while the disk is busy, calls it busy from 4 ms in place of 8, and works ahead between slow periods.

| Run | As it is | With the patch |
|---|---|---|
| `--workers 7 --rows 4000000 --seconds 40`: p99, ms | 2,253, with up to 138 MB/s of checkpoints in slow periods | 480, with none |
| the same again | lost | a step failed or was skipped |
| `--workers 6 --seconds 70` | not run | a step failed or was skipped |

Our script crashed on the last two results, which also lost their details. The disk alone can cause that at this load, but no run without the patch had it, so the patch was not merged.
It is the most promising of these. Run five pairs with it first. Its new unit test finds 5.3% of the bytes in slow periods where it allows 5, so that needs a look too.

### A turn for every 256 KiB in place of every MiB

On a quick disk an acknowledgement is two waits for a turn. In one run each of `--workers 8 --rows 1000000 --seconds 3`:

| | Median, ms | p99, ms | Syncs a second | Server ns a row |
|---|--:|--:|--:|--:|
| as it is | 19 | 30 | 98 | 2,321 |
| smaller turns | 10 | 21 | 216 | 2,605 |
| and entries go ahead | 10 | 23 | 213 | 2,602 |

No step waits for those 9 ms, and the CPU is what limits a machine, so this was not kept either.

## What would help

Fewer bytes. `wire="bfloat16"` halves the log, and a disk for each node divides it by four. [101](../decisions/0101-majority-logs-prototyped.md) has the ways that cost safety.
