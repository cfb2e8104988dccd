# 4800: An incremental snapshot compares rows, and servers keep nothing for it

**The problem.** A second snapshot of an untouched table wrote all of it again, so hourly backups of 2 billion rows took 12.5 TB a day.
The aim was at most 5% of a full one's bytes for 1% of the rows, and an exact restore whatever had happened in between.

## How to find the changes

Only the last option was built. The figures of the others are arithmetic.

| Option | For | Against |
|---|---|---|
| The follower's log of changed IDs. | It reads only the changes. | It is a bounded cache, has no admission counts, and gives the rows of now, not of a cut. |
| A log index beside each row. | It reads only the changes. | 4 to 8 bytes a row on each replica, and tombstones. Splits, copies, checkpoints, eviction and `recover` would each have to keep it true, and a miss would be silent. |
| Hashes of blocks of rows. | It is simple. | With 1% changed at random, 5% of all blocks of five rows have changed. |
| A file with a hash of each row. | A round reads 16 bytes a row from the storage, not 272. | It does not show that the parent's rows can still be read. It cannot give the old `use`. |
| **Compare the cut with the chain's own rows.** | No change of the servers or the protocol. Each round checks the whole chain. | It saves no time: every row is read from both sides. |

The files hold steps from one sequence of rows to another: keep, skip, add. Nothing in them depends on what happened to the table, or even on the order of the rows.
A restore gets the very sequence that a full snapshot would have had, so it deletes nothing, and never overfills a `max_rows`. A digest in the manifest proves that.
Loading the full one and then each later one would have done both, and would have needed an order between the parts of a restore.

## Rows that nobody has touched change too

A snapshot has each row's idle time and its rank for eviction, both relative to now. So with a lifetime, a plain comparison finds that every row has changed.
Leaving them out would not be exact. One shift for each shard fails too: each pool has its own clock, and the floats round.
So each row is guessed to have aged as the one before it did, and the error in its bits is kept, compressed. A wrong guess costs only bytes.

| Table, with half a percent of its rows changed and half a percent new | Full | Incremental | Peak memory of the command |
|---|--:|--:|--:|
| 1 million rows of 64 floats | 272 MB | 1.03% | 305 MB |
| 4 million | 1,088 MB | 1.03% | 351 MB |
| 1.8 million, at its `max_rows`, with an expiry | 499 MB | 1.26% | 318 MB |
| the same with 4 floats | 71 MB | 2.08% | 184 MB |

These had two shards. With 300 tables in 50 MB on 64 shards it was 1.62%, since the manifest lists every table.

`benchmarks/backups.py --megabytes 270 --shards 12 --durability memory --increments 64` ran once, on a busy machine. The full snapshot took 0.6 s, and the 64th incremental one 1.2 s.
Restoring the whole chain took 1.9 s, and a full snapshot 2.1 s. I had expected so long a chain to double that.

## Chains and retention

A chain ends after 64, because a reader has a file open for each, on eight threads. It also ends when its changes outweigh the full one.
Comparing with the full one alone would need no chain, but would pass 5% after five rounds.

A file beside the folders names each snapshot's parent. Reading that from the manifests would have missed three children: one that is still being written,
one whose manifest cannot be read just now, and one that has lost its mark to be kept for good.

A folder's name used to have the time before the cut. `restore --at` could then have chosen a snapshot with pushes from after that time, so it is now the time after the cut.

The steps are not Parquet, and each folder has a text file. With only hidden files, pandas would read a folder as an empty table.
Release 0.4.0 refused such a folder in `restore`, `import` and `recover --from`, and its own snapshots served as parents.

## A schedule in parts

The parts of a restore meet in a staged table, which needs more than a train token, and holds splits back. A schedule's parts can all write to the storage, so they meet there.
An incremental part may write nothing for long, so each keeps replacing a small file to show that it runs.

## The check

`tests/backups/test_incremental_model.py` passed with three seeds of 33 rounds. Once it had expiry and `recover` too, it passed with three more of 26 rounds. It found no fault.

**What is left.** A round still costs the servers a whole scan. Servers could skip ranges whose digest the command already has, but under even traffic few ranges stay untouched.
