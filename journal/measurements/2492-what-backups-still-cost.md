# 2492: What snapshots, followers and parts still cost

The timed runs were on quiet AMD EPYCs of 32 cores. There was time for only one or two of each, and not the usual three.

## A follower's first copy

300 tables took 6.2 to 6.5 s, and one of the same 19 MB 0.8 s. [2160](../decisions/2160-many-tables-share-requests-and-files.md) blamed the writers' names and the pushes, and was wrong.
Timestamps at ten steps showed five seconds before the first name was taken. The check at the start opened each table at both ends in turn, and each waited for a turn of a catalog. They are now checked side by side.

300 tables then took 0.95 s, against 0.78 for one (`benchmarks/backups.py --shards 16 --follow`). **That is 1.2 times, where 2 were allowed.**

## A snapshot's wait

The aim is to add at most a fifth to the p99 step wait. Each line is one run of `benchmarks/snapshot.py --rows 4000000 --seconds 6 --workers 11 --durability memory`, with a warm-up of 3 s. Without snapshots the wait was 9.7 and 8.5 ms.

| pages | shards at once | cap for each node, MB/s | scan on its own thread | p99, ms | writing, s |
|--:|--:|--:|---|--:|---|
| 1 MiB | 4 | | | 14.0 | 2.0 to 2.5 |
| 2 | 4 | | | 13.1 | 1.5 to 1.8 |
| 1/4 | 4 | | | 10.2 | 2.8, 3.5 |
| **1** | **4** | | **yes (kept)** | 11.1 | 1.8 to 1.9 |
| 1/2 | 8 | 200 | | 11.4 | 1.9 |
| 1 | 8 | 200 | yes | 14.8 | 1.8 to 2.1 |
| 1 | 8 | 100 | | 17.8 | 3.0, 3.1 |
| 1 | 8 | 100 | yes | 12.6 | 3.0 |
| 1/4 | 8 | 100 | | 13.6 | 3.3, 3.9 |
| 1/4 | 8 | 30 | | 12.0 | 9.5 |

**Pacing gains nothing,** which I had not expected. A snapshot that took four times as long still added a third. Our guess is that the pushes' copying of old rows costs as much as the scan, and a slow snapshot has more of it.
Small pages met the aim once, for 40% more time, but not in their other two runs. Only the scan's own thread improved both figures. It needs a core that the node's threads leave free.

A second machine, a Zen 3, did not repeat that line's 22%.

| | without, ms | with | added | writing, s |
|---|---|---|---|---|
| 656121a | | 11.6 | | 1.5 to 1.6 |
| now | 7.2, 6.5 | 11.4, 9.6 | 58%, 47% | 1.8, and 1.5 to 1.8 |

**So the aim is still missed,** and writing is up to a sixth slower than in 656121a.

All these runs have one more change, which was not timed alone. The writer's thread that receives all pages spent 65% of its time in page faults, as its columns grew. They are now built at their full size, on the files' threads.

## Parts

Parts on one machine had gained nothing, since one process already uses eight cores. So each was given one core, as its machine. This is 1 GB on six nodes:
`benchmarks/backups.py --megabytes 1000 --shards 12 --nodes 6 --threads 3 --durability memory --parts 1 2 4 --part-cores 1 --folder /dev/shm`.

| parts | 1 | 2 | 4 | one process on any cores |
|---|--:|--:|--:|--:|
| snapshot, s | 2.45 | 1.51 | 0.91 | 1.17 |
| restore, s | 2.75 | 2.53 | 2.07 | 1.30 |

**Snapshots scale, 2.7 times with four parts. Restores gained only 1.3 times.** With 5 MB, a restore takes 0.7 s alone and 1.25 s in parts, on a busy machine. Without those fixed times the loads took about 2.05, 1.3 and 0.8 s, but that is arithmetic.
A run with 2.5 GB on the busy machine gained only a tenth from four parts, in either direction. Separate machines remain untried.
