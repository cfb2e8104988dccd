# 0110: What the process holds

**Problem.** A node refuses pushes before it reaches `--memory-limit`, we said. With 64 MiB it took them at 67 to 103 MiB of anonymous memory, and with
512 shards at 180. With 1 GiB and pushes of 49 MiB it came to 1,077. [052](0052-true-sizes.md) counts what the node asks for, not what that costs.

**Where it was,** for one node with 64 MiB and 32 MiB of rows, in single runs. The threads' own small blocks were not it.

| | MiB |
|---|--:|
| as it was | 91 |
| without huge pages, which mimalloc asks for and gives back only whole | 58 |
| and without the 4 s for which it keeps what was freed | 42 |

Two things were left. Like tables leave the heap together at 4 MiB, and their old chunks share the allocator's pages, so all rows were there twice.
And a replica takes about 60 KB when idle and 150 KB in use, which nothing counts.

**Choice.** `node/memory.rs` asks the kernel what the process holds: every millisecond with 64 MiB, and less often with more. The slack is what rows may not take.

| when | then |
|---|---|
| the limit is under 1 GiB | no huge pages, and the allocator is always frugal: freed pages, and freed blocks from 32 KiB, go back at once |
| less than half the slack is left | the allocator is frugal |
| less than a quarter | pushes are refused, as when rows are at their limit |

A table that moves also frees each chunk as it goes. A node with gigabytes and usual pushes only reads one more line of `/proc`, 10 to 60 times a second.

**Result.** The most that one of three nodes held while pushes were taken, in MiB, in single runs on 8 threads:

| limit, shards, rows in a push | before | after |
|---|--:|--:|
| 64, 12, 2,000 | 89 | 44 |
| 64, 512, 2,000 | 180 | 57 |
| 64, 12, 30,000 with 8 under way | 103 | 58 |
| 256, 4, 200,000 with 4 under way | 311 | 161 |

**The price.** Small nodes pay page faults for their buffers, which was not timed. One with hundreds of replicas in 64 MiB refuses pushes before its rows have their half.

**Found on the way.** A small node can fill a quarter of its room between two announcements, and the catalog then let a drain begin that did not fit. A node now announces early when it has grown by a 32nd.

**Missed at first.** The new test failed on a busy machine, and then in 8 runs of 24: 113 MiB with a limit of 96. Tables of one size are also divided into stripes together, on all threads, and each was
there three times for that: as it was, encoded, and divided. Now one is divided at a time, in pieces. That gave at most 82 MiB in 96 runs.

**Left.** Pushes that are already taken or being read still add to it. Every node accepts 17 MiB for one shard, and four such pushes under way took a node with 64 MiB to 76 for a moment.
With 32 threads it touched 66.
