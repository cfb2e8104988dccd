# 0010: Most of a row's cost is finding its page

**Guessed wrong.** We expected bytes to be the cost. In the first profile of the standard job with three replicas in
memory, on a virtual AMD EPYC, the kernel's copies were 16% of a node's time and the table 60%: about 240 ns an update,
against 110 in the floor's loop. A node's rows are 3.2 GB, and the floor's 1 GB.

The time sat on the *first* prefetch of each row, and not on the load. That is the walk of the page tables, which in a
virtual machine has two levels, whatever size the guest's own pages are. A bare loop of random accesses over 4 GB took
31 ns a row on the Intel machine where our update took 120. It got there by having its requests close together: the CPU
overlaps only the walks that fit in its window of instructions.

**Tried**, with six shards of 2 million rows, skewed IDs and batches of 1,338, all variants in turn in one process; ns a
row, the median of 30:

| | gather, AMD | update, AMD | gather, Intel | update, Intel |
|---|---|---|---|---|
| each prefetch inside the loop that works, 12 rows ahead | 174 | 255 | 100 | 144 |
| the slots' prefetches in a loop of their own | 169 | 249 | 100 | 143 |
| and each row's first line | 137 | 150 | 100 | 127 |
| and all its lines | 139 | 185 | 88 | 123 |
| and moved on to the nearest cache 3 rows before use (**kept**) | 138 | 146 | 87 | 109 |

From the third row on, the AMD column and the last Intel row also fetch the gradients ahead. The Intel machine was busy.
The sum of squares is now added in pairs, and the index's segments are four times as large, so that their directory
stays in the cache. Those two were not timed on their own.

**What failed.** Fetching all first lines and then the rest was slower on Intel (115 and 137 ns). Looking 24 rows ahead
did nothing. A gain in this loop was not always a gain in the whole job, where runs differ by a fifth.

Bytes cost more than their copies suggest: with 8-bit rows on the wire, the same job took 777 ns a row instead of 1,503. We
guessed that the log's buffers push the index out of the cache, and freed each as soon as all members had it (fb6feae).
In five pairs of runs on a busy machine the cost changed by -19% to +20%, so that was removed again.

## A second look: count the instructions

A hand-written loop over the same memory, with a fixed width and no bounds checks, took 75 ns for an update on the AMD
machine where ours took 127. The disassembly showed why. The compiler had made the sum of squares two lanes wide, each
prefetch sat in a counted loop, and a row's address was worked out three times. Since 986b8e4 the usual widths have
loops of their own. Four such processes at once, three runs each, in ns a row:

| | update | gather |
|---|---|---|
| before (7d7e053) | 126, 127, 129 | 103, 104, 106 |
| after | 97, 99, 102 | 91, 98, 100 |

The floor's own update loop had a like fault, and on that machine took 162 ns. That flattered us, and 007f362 mends it.

What is left is memory. Looking rows up is 34% of a node's time, the arithmetic 18%, and the kernel 38%.

**What failed.** With 700 KB copied between batches, as the kernel does, the hand-written loop took 120 to 140 ns as well,
and none of sixteen other ways to overlap its misses was clearly better on the AMD machine. Nor was it quicker, in one run,
with the hot rows side by side. Prefetching a checkpoint's rows a block at a time made cutting them slower, 184 ns against
105. In the whole job, freeing entries early, huge pages for buffers and another TCP congestion control were each lost
among runs that took from 1,040 to 1,490 ns a row.

**Not tried.** Each operation needs two pages, the slot's and the row's. Keeping both in one would save a walk, but needs
an index that is 90% full to stay within 300 bytes a row. From the profile we expect less than a tenth.
