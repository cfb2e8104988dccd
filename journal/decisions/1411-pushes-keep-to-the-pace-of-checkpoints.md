# 1411: The log grows with the rows, or pushes keep to the pace of checkpoints

**Problem.** With a log smaller than the rows, each node's log was full at another time. Every shard went on with the two replicas that had room, so the shards took more
than any node could, and replicas went from one copy into the next ([1120](../bugs/1120-open-logs-that-are-full-by-turns.md), [1222](../bugs/1222-open-replicas-lag-by-turns.md)).

## By default

The log may always take twice the node's rows. With the checkpoints that needs a disk of about four times the rows, or five if the node has one shard.
A shard refuses new rows once most of its voters lack that room, and still takes updates. On disks of 200 MiB that happened at about 60 MiB of rows. Before, the same pushes timed out after 90 s.

The memory limit refuses as soon as one voter is full. That was not copied, since one disk that other files have filled would then stop new rows in all its shards.

## With a limit

Each node measures how fast its checkpoints go, and works out the rate of log at which none misses its deadline. It divides that among its shards, mostly by what each has lately logged.
A leader keeps to the lowest rate of its members. No node asks for less than a quarter of its usual rate, and one whose usual rate is under a quarter of the majority's is not heeded.
Nothing is slowed until a quarter of the log waits for checkpoints. We thought that an ample disk never gets there, but [it does](../measurements/1560-what-the-latest-fixes-cost.md).

| option | why not |
|---|---|
| Wait while a follower is full | Tried in 1120. One slow follower stopped a shard for 14 to 33 s. |
| Followers grant their free bytes, as for memory | Not built. A log is freed in steps, so pushes would stop for a whole checkpoint, and a leader could not tell that from a dead disk. |
| Leaders stop at half of their own log | Not built. It halves the log, and does nothing for a node with more replicas than its leaders' nodes. |

In the simulator, with the load of 1120 for 40 s on one seed. Each pair is without the throttle, and with it.

| one follower | copies | time with all fresh | new pushes saved | longest time without an entry |
|---|---|---|---|---|
| is equal, of three nodes | 52, 0 | 0%, 100% | 3,187, 1,694 | 1.9 s, 0.2 s |
| is equal, of five nodes | 32, 0 | 1%, 100% | 4,841, 2,766 | 1.8 s, 0.1 s |
| is three times slower | 30, 0 | 0%, 100% | 2,451, 732 | 1.7 s, 0.5 s |
| is ten times slower | 3, 8 | 0%, 6% | 2,442, 1,464 | 2.2 s, 1.1 s |
| takes 50 ms more for each step of its disk | 41, 0 | 0%, 83% | 2,311, 618 | 2.2 s, 1.2 s |
| takes 500 ms more | 14, 21 | 0%, 1% | 2,395, 1,532 | 1.4 s, 1.0 s |
| has a hung disk | 2, 0 | 0%, 1% | 2,306, 1,568 | 2.0 s, 0.9 s |
| has no room for checkpoints | 2, 0 | 0%, 1% | 2,647, 1,651 | 2.5 s, 0.2 s |
| gets 200 bytes a second, of five nodes | 18, 1 | 0%, 1% | 4,700, 2,732 | 1.4 s, 0.3 s |

On three real processes with six shards and six workers, 656121a and this change ran side by side on a busy machine, once each.

| log, rows a push | copies | looks at which `status` was healthy | rows a second |
|---|---|---|---|
| 2 MiB, 100 | 0, 0 | 14%, 100% | 5,900, 3,800 |
| 4 MiB, 400 | 0, 0 | 24%, 100% | 10,300, 7,700 |
| 4 MiB, 1,000, and a pause of 4 s | 17, 7 | 21%, 97% | 15,300, 9,300 |
| 8 MiB, 2,000, and a pause of 4 s | 19, 7 | 31%, 97% | 25,700, 13,200 |

**The cost.** A log that is too small now saves a quarter to a half fewer pushes. About a third is the price of three replicas taking each push where two did.
In the scenario `memory-pressure` it is a little more: 22,000 rows a second for 47,000.
A follower that is up to four times slower sets the pace. One that is slower still is left behind, and does copy again and again.

**A wrong guess.** [1042](../bugs/1042-open-a-push-waits-behind-its-workers-backlog.md) is not mended by either. Its slowest push takes 98 s without the throttle, 97 s with it, and 72 s with a log that grows.
It is a queue under overload, and stays a limit.
