# 2493: A checkpoint during the copy was built, and left out

**Problem.** A replica of 39 million rows was rebuilt in 28 to 41 s, where 20 were asked ([2101](2101-a-window-of-parcels.md)). About 10 s were its checkpoint, for which it cuts all rows again after the copy.

**Built.** A copy's pieces are already a checkpoint of its first state. So in memory mode a learner wrote them as they came, and asked for no more rows while a window of them waited for the disk.
On disk it cannot, since it logs no entry until it is whole. [The patch](../patches/2493-a-checkpoint-during-the-copy.patch) passed its stories and 450 seeds.

**Measured** with the command of 2101, on quiet AMD EPYCs of 32 cores. The shard carried its 4.2 million rows a second, and no step waited over 42 ms.

| with the patch | rebuild, s |
|---|--:|
| 10 million rows | 6.0, 6.6 |
| with pieces of 2 MiB, not 4 | 5.8 |
| with pieces of 8 MiB | 8.1 |
| with a throttle that never backs off | 6.9 |
| 39 million rows | **unfinished after about 40** |

On a busy machine, 3 million rows took 6.4, 4.8 and 4.8 s without it, and 4.1 and 5.2 s with it.

**Why it is left out.** The only run at the full size was worse than any before, and we did not find out why. That disk slows to 0.35 GB/s after some gigabytes, and other tests had just written to it. That would explain the time, but the old code was not run beside it.
The design also ties the copy to the disk's syncs, and a first version held up all other checkpoints of its node. Try it again on a disk that keeps its rate.

Neither the throttle nor larger pieces bound the copy, which runs at about 0.5 GB/s. On the busy machine, a copier's threads spent 57% of their time clearing new pages of memory.

**Restarts.** The larger reads of [2103](2103-restarts-read-ahead.md) were timed once on a Zen 3. One shard of 4 million rows, with 3.3 GB of log, served again after 3.2 s.
That is 1.04 GB/s, with the start and the election counted and no checkpoint's bytes, or 49% of the 2.1 GB/s that `dd` read there. The disk of 2103 read 3.5 GB/s, so this shows no gain.
In a profile, applying the entries took two thirds of the CPU time, and reading them under a third.
