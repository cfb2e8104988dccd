# 2104: What the disk costs, and one node for each disk

## CPU

At 0.42 million rows a second on a quiet Zen 3, after [2102](../decisions/2102-cheaper-cuts-and-installs.md), a profile gave about these shares of the servers' 2,000 ns a row.

| | ns a row |
|---|--:|
| the log's thread: packing | 85 |
| its checksums | 20 |
| its syncs: the virtual disk, the filesystem, waking, and the mark | 265 |
| the checkpoints' thread | 40 |
| cutting their pieces | 50 |

**The cheaper cuts do not show in the whole job.** On a busy machine, `embedps bench --rows 500000 --workers 6 --seconds 8` cost 3,354, 3,312 and 3,316 ns a row before them, and 3,324, 3,323 and 3,434 after.
So 0.85 of 656121a's cost is not shown. Nor is 90% of the disk's rate: in one run, a node of four threads wrote 1.39 GB/s where `dd` later wrote 2.0, and its workers may have been the limit.

What is left is paid for each sync. Fewer syncs would lengthen acknowledgements. The mark takes a ninth of that thread, since it is a new file each time, and that is what keeps a copy of it from counting. Neither was changed.

## Several disks

A row takes 913 bytes of the disk in that run, of which 700 are the logs'.

| two disks | capacity, by those bytes | a missing, swapped or old disk |
|---|--:|---|
| logs on one, and checkpoints on the other | 1.3 times, and no more with a third | Each folder would need the other's identity and a mark. An old checkpoint could meet a new log. |
| **a node for each,** as `serve` runs them | twice | It is one node's disk, and the present rules hold. |

So only the second was built. We had no machine with two disks, so neither was timed.
