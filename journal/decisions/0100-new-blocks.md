# 0100: The disk has slow spells, and checkpoints now stay out of the log's way

**Correction.** This entry says that the disk is slow only for new blocks. That is wrong: its test rewrote too little. In files of 18 GiB, rewritten blocks took 466 to 2,539 MB/s and new ones 435 to 2,081,
with slow spells in four runs of four. Reusing a checkpoint's file still spares the discards. Judge capacity only against the disk's rate in the same run ([2104](../measurements/2104-the-cost-of-the-disk-and-several-disks.md)).

**Problem.** Twice b37f62a's capacity on disk, 0.64 million rows a second, failed in [three runs of three](0072-fewer-disk-bytes.md), with
steps that waited for seconds. All timed runs here were on an idle virtual EPYC of 32 cores, with one disk for the four nodes and 79 GB free.

## What made steps wait

At 09de470, `embedps bench --workers 6 --seconds 100` had a p99 step wait of 6,486 ms, and of 21 ms in `pull`. The kernel's counters showed the disk
at 450 to 540 MB/s for 39 s, in which 0.43 million rows a second got through. That is 1,080 bytes a row, so **checkpoints took a third of a disk that could just have carried
the log.** They were meant to give way, but only while half again their pace could make up for it, which after a preload is 13 s. The backlog then filled the workers'
16 unacknowledged pushes, and `push` waited. That bound and the grants did what they should.

The slow periods themselves come with **blocks that have never been written.** A loop wrote 256 MB at the end of a file and 256 MB over its older part, in turn.
In the longest slow period, of 21 such pairs, the new blocks took 388 to 1,275 MB/s, and mostly under 600. The old ones took 4,039 to 5,417. A shorter one slowed both in three pairs of six.
We suppose that the host must find memory or room for new blocks. A new cluster's logs grow for their first 80 s at this load, and then go round in their files. But every checkpoint was a new file, and
deleting its predecessor kept the disk busy for about 60 ms, since the filesystem discards freed blocks.

## Kept

- **A checkpoint overwrites the file of the one that was replaced last** (c391ca2). The two names are exchanged in one step, and the old file is used again only after the folder's sync.
- **The slower the syncs, the longer checkpoints wait** (df340ab), up to what three times their pace can make up. A disk that is always a little slow keeps the even pace.
  Four times was tried in the model, and took the log past a tenth over its span: a checkpoint that has paused frees less than planned. Ticks in which nothing was logged, because all pushes waited,
  had also counted as idle.
- **The floor's file grows** (5eccd7a). It went round in 4 GB, and so never met the slow periods.

## Measured

`embedps bench --workers 6`, which is 0.64 million rows a second. Each run kept the promises, and all 24 replicas completed a checkpoint in it.

| | slow periods | p99 step wait, ms | p99 acknowledgement, ms | elections | disk bytes a row | server ns a row |
|---|---|--:|--:|--:|--:|--:|
| before, a new cluster, 100 s | 39 and 21 s | **6,486** | **2,835** | 3 | 961 | 1,745 |
| after, a new cluster, 80 s | 30 and 15 s | 8.9 | **365** | 3 | 982 | 1,820 |
| after, a new cluster on another machine, 90 s | none | 6.5 | 26 | 0 | 1,004 | 1,919 |
| three more runs of 90 s on that cluster | none | 7.2, 7.9, 6.7 | 28, 27, 27 | 0 | 961 | 2,065, 2,055, 1,984 |

The logs took 44 GB, and a restart 9.1 s. So the load is sustained three times of three **on a cluster whose logs have stopped growing, and once of twice on a new one.** The machine of the good runs had no slow period
even while its logs grew, so they do not show that the changes were needed there. In a slow period the log alone takes 460 MB/s, which is about all there is, so a new cluster will miss now and then. The first two rows predate the fix for
needless elections (f9fcfff).

The same load in memory cost 1,297 ns a row, in 20 s on the machine of the second row, with few checkpoints. So **the disk costs about 520 ns more, where the target is 250.**

## Where the bytes go

| a row, by arithmetic that the counters bear out | bytes |
|---|--:|
| three logs, each with an ID of 8 bytes and a packed gradient of 225 | 700 |
| headers, and padding to whole blocks, at 98 syncs a second on each node | 4 |
| zeros that keep 32 KB allocated behind the log, only while a file is new | 20 |
| checkpoints: 268 bytes for each row, once in 9.9 GB of log on this disk | 257 |

## The CPU, where the target of 250 ns is missed

Of the servers' time on a busy machine, the log's thread had 17%: 6% packing, 1% checksums, and 7% in the kernel. The checkpoints' thread had 4%, and cutting their pieces about as much.
Seven ways to treat a payload took turns within one run, in a thread's CPU time. These are medians of 24 samples, in ns a byte:

| | |
|---|--:|
| pack, as before | 0.24 |
| pack, and prefetch 2 KB ahead (**kept**, 69ec85c) | 0.19 |
| prefetch the buffer too | 0.20 |
| prefetch 8 KB ahead, into the second cache; and the buffer too | 0.21; 0.17 |
| only the checksum, as `O_DIRECT` from the receiving buffer needs | 0.21 |
| only a copy | 0.15 |
| pack a payload that is in the cache | 0.12 |

The samples scatter by a factor of two, and within a sample prefetching gains 8% at the median. What costs is the first touch of a payload that has waited for its turn, as [071](0071-packing-the-log.md) found. So writing in place would save
little, and cost an eighth more of the disk. Packing on arrival could save some 100 ns a row, but wakes the log's thread for each entry, and was not built.
Nor was packing checkpoints, for 30 bytes a row.

**Later.** On a third machine the load was missed three times of three after 90 s of training ([109](../measurements/0109-the-final-timing.md)). So grown logs are not enough, and the good runs above owe it to their machine.

**Guessed wrong.** That [018](0018-checkpoint-deadlines.md) erred in saying that the disk slows down "whatever is written". It was right.
