# 2160: Many tables share their requests and files

**Problem.** 300 tables with 19 MB took 46 s to snapshot and 125 s to restore on a busy machine, and their follower lagged 19 to 28 s behind an idle source. Each table and shard had its own scan, synced file, rename, awaited push and poll.

| where | choice | what lost, by estimate |
|---|---|---|
| scans | A request names further tables, and the answer goes on through them until it is full. | Letting the server walk all tables, which a token's prefix forbids. |
| files | More than four tables share a shard's files, with a column `table`. | A row group for each table has more metadata than rows at 512 shards. A file for each table must wait for all shards. |
| pushes | Small tables' rows are joined, up to 2 MiB. | |
| following | Each table keeps its task and fence. Their rounds fall on one clock, and a shard's reads travel as one request. Records without news are saved at a thousand a second in all. | One task and record for all tables would end fencing by table, and the old records with it. |

A replica now keeps its changed IDs by table. In one list, each of 300 queries walked the runs of the other 299.

## Creating tables

300 creations took 17 s, with idle processors. Each is a barrier and a commit, or four turns, and a node that has used up its credit takes a turn every 15 ms. From the ninth table on, a creation now lifts that rate for one tick. On a busy machine with 64 shards, renewing the credit alone gave 5.1 s, and lifting the rate 4.6 s, in one run each. Leaving out the barrier was rejected: every worker of a job would then log an entry for every table.

**What failed.** At first every change of the catalog lifted the rate. Three stories then failed: the two in `delays.rs` about a slowed node and one that loses half its CPU, and the one in `detours.rs` about two faulty relays. They pass with the narrower rule. That is no cure: with the narrower rule they fail on other seeds than their own four. The first fails on seed 20 (a push of 110 ms), the second on seed 6 (two late elections), and the third on seed 22 (a wait of 16.2 s, where 16 are allowed). So the change had probably only shifted their timing, and those failures remain open.

## Results

`benchmarks/backups.py` with 19 MB on disk, on a quiet AMD EPYC of 32 cores. These are the ranges of three runs, alternating with 656121a, in seconds.

| | create | snapshot | restore | verify | idle lag | first copy |
|---|--:|--:|--:|--:|--:|--:|
| 656121a: 1 table, 16 shards, 3 nodes | | 0.17 | 0.74-0.81 | 0.05 | 0.26-0.27 | 1.15-1.16 |
| 1 table | | 0.16-0.18 | 0.67-0.72 | 0.04-0.05 | 0.22-0.28 | 0.79-0.80 |
| 300 tables | 2.08-2.11 | 0.16-0.19 | 0.62-0.72 | 0.05-0.06 | 0.26-0.28 | 6.2-6.5 |
| 1 table, 512 shards, 9 nodes | | 1.08-1.34 | 4.3-4.8 | 0.45-0.50 | | |
| 227 tables | 3.5-4.4 | 0.82-0.94 | 2.8-3.3 | 0.50-0.54 | | |

With 300 tables, 656121a had not finished the script after 75 s in any run, so it gave no figures. Python took as long as the command. With 512 shards on only three nodes of an overloaded machine, 227 creations still took 38 s.

## What remains

A follower's *first* copy still takes a writer's name for each table on each shard, and its pushes are by table.
