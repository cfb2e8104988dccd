# 2522: Warm buffers, and the gain that was lost

**Result.** One change was kept, and it helps only clusters with one copy. **Every target for the servers' CPU stays missed.**
A row of the standard job costs about 7% more than at b4c82adb, and we did not find out why.

## Where the time goes

One profile each, on a quiet Zen 3, with 4 million rows in memory. The last had warm buffers and early freeing switched on.

| % of the servers' CPU | standard | `one-set` | one copy |
|---|--:|--:|--:|
| loops over rows and values | 44 | 35 | 45 |
| the kernel's copies | 19 | 17 | 16 |
| the rest of the kernel | 18 | 21 | 19 |
| zeroing and moving bytes | 3 | 4 | 4 |
| server ns a row | 1,040 | 2,165 | 406 |

The loops and the copies wait for memory. Entries are freed only at a tick, so each push is read into cold memory. We guessed that warm buffers would save a tenth.

## Each idea by itself

All nodes threw [these switches](../patches/2522-switches.patch) together every 160 ms, in shuffled order, on the same Zen 3. A figure is the CPU for a byte against that with no switch, as the median of 11 to 20 slices of one run.
Take 2% for noise.

| idea (`XS`) | standard | `one-set` | one copy | small steps |
|---|--:|--:|--:|--:|
| warm buffers: reuse the large block that was freed last (3) | 0.99 | 1.00 | 1.03 | |
| **free an entry once all members have it (4)** | | | **0.93** | |
| both (7) | 1.02 | 0.98 | 0.95 | |
| and a status with each large frame, so that followers know sooner (15) | 1.02 | 1.00 | | |
| turns of 256 KiB (128; with 15 in the standard job) | 1.02 | 1.01 | | |
| turns of 2 MiB (1024) | 1.02 | 0.99 | | |
| fetch gradients while the records' pages are looked up (16) | 1.02 | 0.99 | 1.03 | |
| fetch only each record's first line (32) | 1.03 | 1.05 | | |
| load that line, in place of asking for it first (512) | 1.06 | | | |
| zeroed blocks come from the thread's own (1) | | | | 0.99 |
| fetch the next payload for the log (2048), for applying (4096), or for the rows (64) | | | | 0.99, 1.00, 0.98 |
| 1, 2048 and 4096 together | | | | 0.97 |

Two were then built, and ran in turn with a573056f, in four rounds of whole runs. One program had both.

| | before | after | |
|---|---|---|---|
| a sole member frees entries at once: million rows a second | 9.67, 7.27, 9.21, 9.66 | 9.69, 7.66, 9.52, 9.86 | kept |
| its server ns a row | 368, 504, 417, 372 | 388, 474, 385, 377 | |
| its p99 wait, ms | 18.8, 23.1, 18.9, 18.2 | 19.2, 22.4, 17.8, 17.8 | |
| [the changes for small steps](../patches/2522-small-steps.patch): server ns a row | 4027, 4028, 3857, 3928 | 4709, 3785, 4195, 4539 | dropped |

So the kept change gains 0 to 5% in whole runs, which is within their range.

## The lost gain

Seven rounds in turn on a quiet Zen 3, of `embedps bench --warmup 1s --seconds 2 --no-pause --rows 4000000 --durability memory`. The new program still had the changes for small steps.

| | server ns a row | median | p99 acknowledgement, ms | median |
|---|---|--:|---|--:|
| 656121a | 967, 1141, 855, 987, 958, 899, 834 | 958 | 72, 72, 51, 56, 60, 141, 42 | 60 |
| b4c82adb | 862, 1368, 858, 791, 848, 852, 823 | 852 | 75, 79, 44, 103, 90, 45, 87 | 79 |
| now | 1190, 1163, 874, 912, 937, 902, 888 | 912 | 76, 59, 40, 143, 119, 118, 46 | 76 |

The new program costs more than b4c82adb in six rounds of seven. The source of the row loops is the same in both.
Two suspects were switched off in slices, on a busy Zen 5 with over 100 slices each. Neither is the cause there: 264 received bytes cost 398 ns as they are,
398 with entries waiting behind clients again ([2192](2192-two-waits-that-had-grown.md)), and 396 without the bound on grants ([2193](2193-overload-on-full-cpus.md)).
Two more were not tested. The array in `add_lanes` was unaligned, so its cost depended on the stack's position. And the benchmark's workers now share their tensors.

**The p99 acknowledgement is still not shown to be as short as 656121a's.** It is longer in four rounds of seven, and all three programs have runs of over 100 ms. The median p99 step wait is 42.5, 40.5 and 45.8 ms.

## Why each target is missed

| target | reached | cause |
|---|---|---|
| in memory, 0.8 | 0.95 | Rows and the kernel take four fifths, and no idea above moved them. Only fewer bytes do. |
| small steps, 0.7 | 0.90: 656121a took 4223, 4586, 4466 and 4390 ns beside the "before" above | Sockets take 27%, rows 19% and the log's thread 13%, on a busy Zen 5. Fewer packets and syncs would lengthen the waits. |
| `one-set`, twice | 7.4 million rows a second, and 13.2 with int8, in single runs | The profile is the standard job's at twice the cost, which points at memory bandwidth. Six shards or 112 workers carry the same. |
| one copy, twice ps-lite | not compared again | Both pay the kernel and the misses, which are four fifths. |
| 200 tables, 1.2 | not timed again | A profile on 512 shards shows no function of ours over 4%. |
| on disk, 0.85, and 90% of its rate | not timed again | See [2104](2104-the-cost-of-the-disk-and-several-disks.md). |
