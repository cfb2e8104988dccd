# 0087: A snapshot is a cut in each shard's log, and old rows are put aside

> **Partly superseded** by [2130](2130-old-rows-go-to-the-disk.md), which puts old rows on the disk, and by [1350](1350-one-cut-and-a-ticket.md), which takes one cut for all parts. The cut itself remains.

**Problem.** An export reads each page at another moment, so under training it mixes steps. A snapshot must hold one step, let
the workers go on within a second, take at most 20% more memory, and ride out a failover.

**Options.**

1. Stamped pieces, as checkpoints use. They can only be rolled forwards, and the writer would have to run the optimizers over
   the log up to a later barrier. That gives the step at the end of the writing, not the one at the call.
2. One follower stops applying at the cut, and its log on disk is the spill. It costs no memory, but that follower serves no
   pulls, is taken for stalled, and is the only one to hold the cut. With one replica it cannot work.
3. Copy on write of whole pieces. Hashing spreads one step over all pieces, so the first step would copy everything.
4. Copy on write of rows, on every replica, started by an entry of the log.

**Choice.** The fourth. Cuts are local to a replica, like digests, so checkpoints, copies and recovery know nothing of them. A
replica that has restarted simply lacks the cut, and the reader goes on at another. Progress goes through the log, and is the
lease too. Since each shard's cut stands alone, each of several writers cuts its own shards, and they need no coordination.

The bound is for the node and not for each replica, because shards that have been read make room for those that wait. It is a
sixth of the rows, checked at each tick. There is a floor of 64 MiB, since one step touches all of a small table. Beyond the bound
the snapshot fails. A spill to disk would have put random reads on the threads that serve pulls. A better next step would be to let the
writer fetch old rows out of order, so that the snapshot itself is the spill.

**Figures.** `benchmarks/snapshot.py --rows 8000000 --seconds 7`, on a machine that ran nothing else, with four nodes of one
thread and the files in `/dev/shm`. The code was ce79d8f with the two changes below. Three runs each:

| load | cut | writing | old rows at most | p99 step wait | worst wait while writing | p99 acknowledgement |
|---|---|---|---|---|---|---|
| 0.3 million rows a second, on disk | 45 to 51 ms | 2.2 to 3.3 s | 2.4 to 3.7% | 8 to 11 ms | 10 to 14 ms | 27 to 33 ms |
| 1.0 million, in memory | 28 to 32 ms | 2.4 to 3.0 s | 6.3 to 12.5% | 10 to 12 ms | 13 to 17 ms | 18 to 22 ms |

Memory was sampled five times a second. A restore of those rows took 5.9 to 9.6 s. A job without snapshots cost the servers
1,120 to 1,327 ns a row, against 1,166 to 1,364 at f9fcfff. That shows no cost, but the spread is too wide to prove the 2%. The hook is one test
for each section of a push.

**What failed.** On a busy machine with slow page faults, the second load filled the nodes' cores. Steps waited 700 ms, the writing
took 6 s and more, and the snapshot failed for memory in three runs of three. So a snapshot needs spare CPU, and the docs say so.

**Wrong guesses.** At first (ce79d8f) old rows lay in a slab. All of a node's shards reached the slab's move to huge pages at the same moment,
0.6 s after the cut, and steps waited 115 ms on that machine. In small chunks the spike is gone. And a shard was not read while its last file was
written, which only gave training time to change more rows.

Two versions of a story with restarts did not catch a replica that freezes its rows before it has joined, presumably because the simulator's checkpoints
are too quick to span a cut. A story that takes the cut during a slow copy does.
