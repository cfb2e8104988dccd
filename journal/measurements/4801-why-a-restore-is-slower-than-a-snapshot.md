# 4801: Why a restore is slower than a snapshot

**The problem.** In a trial on three shared cores, 2 million rows of 32 floats took 0.9 s to snapshot and 4.0 s to restore. **That is not fixed.**

I had guessed at the command's decoding of Parquet. It is not that. These are CPU seconds for those rows, on three nodes with 12 shards, on a busy machine:

| | The command | The three nodes |
|---|--:|--:|
| snapshot | 0.8 to 3.0 | 1.0 to 1.7 |
| restore | 0.7 to 0.9 | 3.2 to 6.6 |

A snapshot reads one replica. A restore has three replicas each log the rows, insert them, and write a checkpoint.
In the nodes' profile, 15 to 33% was the kernel clearing new pages, about 13% the index, and no other function over 5%.

Every restore also waits about 0.7 s, whatever its size:

| Step | ms |
|---|--:|
| connecting, and staging the tables in the catalog | 145 |
| waiting for the nodes to measure their rows | 105 |
| marking every shard as loaded | 50 |
| the catalog's swap | 125 |
| waiting until no replica can serve the old rows | 230 |
| checking that no shard was recovered | 30 |

Each of those keeps a promise. Pushes of 512 KiB instead of 2 MiB took 2.7 to 2.8 s, against 2.4 to 3.2. Twelve files and 64 pushes at once took 1.6 to 2.8 s.
Neither was kept, since that machine's noise was as large.

A real gain needs replicas that load a table's pieces without logging them, as they do for a copy. That changes the protocol.

## The export of a full table

A new cluster deals the IDs out to other pools, so it refused the export of a table at its `max_rows`. My first fix used a restore's sparing assignments,
and the nodes refused those, rightly: on a table in use they would lift its bound. Such an import now stages its table as a clone does.
That works for one process only, since the parts of an import need not run at the same time.
