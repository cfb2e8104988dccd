# 2130: A cut's old rows go to the disk, in sorted runs

**Problem.** A [cut](0087-cuts.md) kept old rows in memory, and was lost past a sixth of the rows. Two snapshots of three failed so, on nodes that were a fifth full.

**Options.** Only the last was built.

| option | verdict |
|---|---|
| An unsorted file, and a bit for each row that is spooled or has been read | A page could not be asked for twice, and another replica would have to start the shard over. |
| Dump the whole cut to the local disk at once | It writes all rows on every replica, and still needs memory for those that change meanwhile. |
| Small sorted runs, merged in tiers | Every replica would write each row two or three times, though only one is read. |
| **Sorted runs of 1/256 of the node's rows, never merged** | The buffer grows with the node, so a page needs a few hundred short reads at worst. Requests and cursors stay as they were. |

Memory holds a bit for each row, 24 bytes for each 8 KiB on the disk, and the buffer. A page is made in two steps, so no thread that serves pulls reads a disk.
Files go through the kernel's cache unsynced, and each block's checksum stays in memory.

**Waiting.** Two wishes collide: that no training fails a snapshot, and that no disk holds up a push. One deletion, or one int8 push to an Adam table, yields many
times its own bytes in old rows, on all threads. With a buffer of a quarter of the slack, no single writer could follow. So at the bound a row job waits, but only for a writer that
takes 256 MB/s and is under 100 ms behind that pace. Otherwise the cut with the longest queue is lost. A disk that has been slow for a while is already behind, so nobody waits for it.
The price is that a machine which starves the writer looks like a slow disk.

**The disk's room.** Spools count as free space in the log's bound. The writer measures the disk before each run and at each tick, and deletes the largest spool once the room of the next
checkpoints, and up to 256 MiB for the log, is no longer free.

**What a stricter test found.** The old cut was not exact in two things that no test compared. A count for admission that another ID pushed out of its bucket was lost,
so whole buckets are spooled now. And heats were read against their pool's present clock, so rows that were read later seemed colder. The cut now keeps the clocks.

**Wrong guesses.** I first carried the bits over when a table is divided into stripes. The clocks would have needed the same, so such a table, which is small, is now spooled whole, and that code is gone.
The simulator's first disk wrote only between a node's turns, and lost cuts on sound replicas. It now models the wait.

**Tests.** `embedps-sim --cuts` copies a replica's tables at each cut, and holds every page to that copy, under all faults, alterations, evictions and splits.
The test that expected a snapshot to fail for memory was replaced by `tests/test_snapshot_spools.py`, where two cuts of nodes that are 90% full outlast all their rows and a node.

**Figures.** `benchmarks/snapshot.py --rows 8000000 --seconds 8 --workers 11 --durability memory`, on a quiet AMD EPYC, the two commits in turn. Four nodes of one thread take
1.1 million rows a second, and snapshots follow each other all through the window. The old program's first run passed the script's time limit, as did all runs with the log on disk.

| | p99 wait without, ms | with snapshots | added | memory added | writing, s |
|---|---|---|---|---|---|
| 656121a | 8.5, 8.0 | 11.2, 11.2 | 32%, 40% | 6.1%, 7.1% | 2.3 to 2.9 |
| with spools, and all else since | 6.7, 7.1, 7.1 | 9.9, 9.8, 9.1 | 46%, 38%, 28% | 0.4% in each | 2.7 to 3.6 |

**The aim of a fifth is missed,** and writing is slower. Memory is sampled twice a second. A snapshot adds about 3 ms with or without spools, so the likely cause is the scan itself, which takes
170 MB/s from each one-core node. Smaller pages, or a pause between them on a busy node, were not tried.
