# 0019: Each shard's rows have a task, and sockets use epoll

> **Partly superseded** by [0069](0069-stripes.md) and [1750](1750-read-permits-and-one-intake.md). Several threads may work on one shard, and ordinary pulls bypass the deciding task.

**Problem.** One task decides, and hands row work to a task for each shard. That costs a hand-over, and the rows may have
left the cache by the time their turn comes. The other way is to run each job to completion where it is decided.

**Built both ways**, and run in turn on a virtual AMD EPYC, three runs each, with `embedps bench --durability memory`:

| | to completion (40a4220) | a task for each shard (d52b580) |
|---|---|---|
| `--workers 22 --seconds 15`: server ns a row | 1,206, 1,213, 1,240 | 1,205, 1,241, 1,309 |
| its p99 step wait, ms | 7.7, 8.0, 8.4 | 8.4, 8.6, 9.4 |
| `--no-pause --threads 4 --workers 36 --seconds 5`: million rows/s | 3.75, 3.78, 3.93 | 5.45, 5.50, 5.84 |
| its server ns a row | 1,662, 1,757, 1,777 | 2,403, 2,501, 2,705 |

**Choice: a task for each shard.** On one core the two differ by no more than like runs do, and running to completion cannot
use a second.

**Four cores give 1.6 times one,** where the target is 3.2. Part of that is the machine: a bare loop of row updates
takes 1.5 times as long when 16 run at once as when 4 do, and in the job the workers keep the other cores busy too. Sixteen nodes of one thread,
which share nothing, had reached 6.1 million rows a second at 2,534 ns (d6f6b36), so a thread pinned to each shard has at most a
tenth to gain here. We have not had a machine that would show the rest.

**Not built: io_uring.** It saves entries to the kernel, which are under 1% of the profile, since a message is some
350 KB. The copies, 20%, it would keep, and on loopback so would zero-copy sends. It may pay on a large cluster, where
messages are small.

**Guessed wrong.** That the leader's check for NaN, which runs in the deciding task, limits the threads. It is 2% of the work.
