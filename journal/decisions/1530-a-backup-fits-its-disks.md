# 1530: A backup fits the disks that it came from

**Problem.** Since [1411](1411-pushes-keep-to-the-pace-of-checkpoints.md), a shard refuses new rows unless its disks hold about four times the rows. That counted a restore's staged rows too.
On disks of 200 MiB, a snapshot of 40,000 rows of a KiB could not replace its own table. And after such disks had refused rows, their snapshot did not fit back in even once the table was dropped.
By reading, a restore could also have training's new rows refused, and so could a checkpoint's draft, or the checkpoint of a table that was already gone.

**Choice.**
- A node compares its rows with all that its files could take: free space, log, checkpoints and drafts. It takes the median of the last 4 s, since the free space lags behind the files.
- Staged rows have no push refused.
- Imports and restores have a higher limit, which leaves the log a quarter of the rows' size and some slack.
- The log always leaves room for the largest shard's next checkpoint. Before, it could take half of what was free.

| option | why not |
|---|---|
| No limit for imports and restores | One that is too large fills the disks, and then all pushes wait. |
| One limit, judged by the larger of the old and the new tables | The pushes that fill a disk pass the limit a little, so their backup would still not fit back. |

**What failed.** Without the slack, a restore of 200 MiB into one shard on disks of 256 MiB stopped that shard: the rows under way took the room of the checkpoint, and the full log took no refusal.
With the slack, replacing a small model of one shard needs six to seven times its rows, where five was the aim.
The maximum was tried before the median. It overrated the disk, so pushes went on for too long, and 3 backups of 12 did not fit back in.
With the median 2 of 9 did not. The guess was that an idle store measured its disk too rarely, but with ten looks a second 4 of 9 failed.
The store counted each spare log file at its nominal size, though large pushes make it up to twice that. With that mended, 6 of 9 failed.
The sum also lacked a draft that still held the dropped table. With that counted, 1 import of 9 still fails with one shard. Its cause is not known, and it is an open bug.

**Found on the way.** A pull right after `embedps import` lacked 5,296 of 50,000 rows, and none 200 ms later. An import now waits out that bound, as a restore does.

**Still open.** Nodes on one disk each count all its free space. Three on 600 MiB took 98,000 rows, twice what they should. With twelve shards updates went on, with 3 MB free. With one shard no checkpoint fitted, and a push waited until the test gave up after 30 s.
Dividing the free space by the number of nodes would refuse rows whenever the others' logs are long. They would have to tell each other which disk they are on, and what they take of it.

**Tests.** `tests/test_backups_on_small_disks.py`, and `test_nodes_that_share_a_disk_refuse_new_rows_while_their_checkpoints_fit`, which is expected to fail.
