# 2101: A copy keeps a window of parcels under way

**Problem.** A replica of 39 million rows took 69 s to rebuild under load, and 20 s were asked. Cutting, sending and installing took turns, a constant capped a node at 400 MiB/s, and a checkpoint came on top.

## The roofline

These are for 10.5 GB of rows under 4.2 million pushed rows a second, on the virtual Zen 3 of the timed runs, except where noted.

| limit | rate | time |
|---|---|--:|
| one loopback connection, less 1.1 GB/s of entries | about 2.2 GB/s, from an earlier measurement | 5 s |
| installing on one thread, as seen in a restart | 1.8 GB/s | 6 s |
| the same beside the entries, which take up to 40% of that shard's time | 1.1 to 1.8 GB/s, by arithmetic | 8 s |
| the first checkpoint | 2.0 GB/s for 6 GB, and then 0.35 | 16 to 20 s |
| memory that the virtual machine has never touched | 0.4 GB/s, on one thread or on eight | 28 s |

The last line ruled out threads that fault pages in ahead. Touched memory came at 10 GB/s, and the timed runs touched it first. A new virtual machine is bound by its host.

## The design

- **Parcels say where they start, and have no numbers.** A source that forgets its chain would reuse numbers. A parcel that fits the copier's exact position is right whoever sent it.
- **A request off the chain starts a new one with one parcel.** Otherwise each late parcel of the old chain would bring a whole window.
- **The window follows the delay** beyond the least round trip. The rule that makes a copy gentle on a slow link stays, but no longer takes a long link for a slow one.
- **The rate follows the node's idle time,** from 128 MiB/s up, and falls when a shard is behind with its pushes. A node that no client uses has no cap.
- **A large piece is cut from one stripe,** while the others work on.

Installs still take all stripes. Pieces come in the order of the hashes, so consecutive ones lie in one stripe and could not be installed side by side.

## Measured

The two commits took turns on a Zen 3 of 32 cores. The load is 70% of the 6.1 million rows a second that 4eb8e638 carried with 12 million rows. The runs of 656121a were stopped after 23 s of copying.

    embedps bench --durability memory --shards 1 --nodes 3 --threads 6 --ids-per-step 1200 --rows 39000000 \
        --workers 427 --warmup 3s --seconds 28 --fault kill --fault-after 2s --fault-for 1s

| | the rebuild | longest step wait, ms |
|---|---|---|
| 656121a | 26, 64 and 41% done, by its memory | **4,261**, 32, 34 |
| 4eb8e638, without the last three fixes below | 20.8, 29.0 and 29.2 s | 29, **3,305**, **10,573** |
| with them, and waiting for the checkpoint again | 41.3, 32.1 and 28.2 s | 37, 32, 31 |

The last line was run later and alone, with `--seconds 60`. Each run was ended with its rebuild, so the replicas were not compared. The shard carried the whole load throughout.
The rows took about 31, 23 and 20 s, and the checkpoint about 10 more. The first run's CPUs waited 22 s in all for their host, and the others' 5 and 1.

**So the target of 20 s is missed.** In the bold runs the shard fell short of the load. In the second of 4eb8e638 it sped up while the copy stood still, so the copy was to blame, and that copy started over after 13 s. The third waited for its host's CPUs.

Those fixes were also timed together on a busy machine, with 6 million rows on four threads under 2.2 million a second.

| | the rebuild, s | p99 step wait, ms | longest acknowledgement, ms |
|---|---|---|---|
| one parcel at a time | 10.9 | 19 | 243 |
| the window | 6.6, 7.1 | 20, 21 | 365, 319 |
| and the three fixes | 5.0, 4.6 | 13, 19 | 227, 134 |

On a busy machine, with everything on one link of 600 Mbit/s, 600,000 rows took 8.3 and 8.4 s before, and 6.5 and 5.9 s after. The p99 step wait was 24 to 27 ms in all four.
There the standard job in memory, with 3 million rows on nodes of one thread, took 7.3 and 8.2 s before, with longest waits of 94 and 162 ms. After, it took 5.2 and 4.0 s, with 61 and 31 ms.
300 small tables on 8 shards took about 2 s before and after, on loopback. Long links were only simulated.

## What went wrong

- **The least round trip was kept for ever.** A story with shuffled parcels never ended on one seed, with one parcel under way at a time. One very short sample had kept the window closed. Probes now renew it.
- **I thought that cuts of single stripes would gain nothing,** since every pull needs that stripe too. But a cut of all stripes took about half of the source's serial time, and no gauge of idle threads sees that.
- **The least rate was for each thread at first,** which on six threads was all that a copy could do. So the throttle never acted.
- **A copier took pieces while entries piled up.** We suppose that this is why one copy started over. It now asks for no rows then.
- **In memory mode, a large replica that replaced a lost one voted before its checkpoint was written.** That could cost a shard all its checkpoints, and was [taken out](../bugs/2320-repairs-deleted-every-checkpoint.md). Rebuilds that were timed with that rule did not wait for the checkpoint.
