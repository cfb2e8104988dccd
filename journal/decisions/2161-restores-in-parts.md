# 2161: A restore scales by parts that meet in a staged table

**Problem.** One process restored about 144 MB/s, so a terabyte would take two hours on any cluster.

## One process

It loaded four files at once, which were often of one shard. It checked and split their rows on one thread, and after each push it waited for all pushes. Now eight threads read and plan, neighbouring files are of different shards, and 32 pushes of 2 MiB are under way. Imports share that code. These changes were not timed one by one.

On a busy machine the process took 4 s of CPU for a gigabyte: a fifth for SHA-256, a quarter for copies, and much of the rest for Parquet's levels. No function stands out, so the format stays.

`benchmarks/backups.py` with 1.5 GB, 12 shards and six nodes in memory mode, on an AMD EPYC of 32 cores. These are three alternating runs, in seconds. A small restore takes 0.7 s too.

| | 656121a | now |
|---|--:|--:|
| restore | 5.33, 2.94, 3.73 | 1.73, 2.00, 2.03 |
| its process's CPU | 6.0, 5.5, 6.9 | 6.8, 8.8, 8.8 |
| restore in three parts | | 2.26, 2.30, 2.32 |
| import | 3.09, 3.05, 3.39 | 1.97, 1.87, 1.86 |
| snapshot | 3.57, 1.85, 2.14 | 1.77, 2.61, 1.95 |

The old runs shared the machine with a run on 300 small tables, and the new ones did not, so the gain may be overstated. Without the fixed 0.7 s the load runs at 1.1 to 1.5 GB/s, and keeps about six and a half of its eight threads busy. Parts gained nothing on one machine, and were not timed on several.

## Many machines

| option | for | against |
|---|---|---|
| Jobs on the servers. | It needs no launcher, and saves one of three trips over the network. | Servers need the storage's credentials, and tokens would borrow them. Decoding competes with pulls. The catalog needs a scheduler, in frozen messages. |
| Parts, with a ticket and a finishing command. | It resembles a snapshot. | Three steps, and somebody must hold the lease and know that all have loaded. |
| Parts that mark their progress in the snapshot's folder. | It is simple. | A backup may be read-only. |
| **Parts that meet in one more staged table.** | Every machine runs the same line, and no message changes. The marks vanish with the rows that they vouch for. | All parts must run at once. |

Only the last was built. `export/ledger.rs` has its rules. Two traps shaped them:

- Staged tables keep their IDs once in place. A paused part that was run again elsewhere would wake and overwrite trained rows. So each part is a named writer, and its second run fences the first.
- A key derived from the snapshot would let a late `Finish` of an earlier restore complete a later one. So the key stays random, and parts find it by the ledger's name.

A part of a *snapshot* now keeps its cuts until it has published, so that it too can be run again. The servers then spool more, for longer.
