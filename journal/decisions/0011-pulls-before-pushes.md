# 0011: A backlog of pushes must wait where it costs nothing

> **Partly superseded** by [0060](0060-grants.md) for what a leader admits, by [0059](0059-bounded-lag.md) for the worker's window, and by [0062](0062-delay.md) for slow leaders.

**Problem.** With three replicas in memory at about 60% of the cores, pausing a node made steps wait up to 540 ms. Not
during the election: hedged pulls got through that in 30 ms. The waits began when it *ended*. Half a second of pushes
then reached the new leaders at once, every node ran flat out, and each pull took 40 to 130 ms behind that work. A step
leaves 50 ms for its pull, so the delay added up from step to step. A node slowed tenfold was worse.

**Tried**, in this order, each on top of the last. Single runs with 16 workers and 4 million rows on a busy machine; the
longest step wait in ms:

| | paused | slowed |
|---|---|---|
| the baseline's rules, with a credit for each client and a leader that gives way when it lags | 370, 542 | 567 |
| the rows finish their work before the sockets take in more; a replica with a backlog declines a pull at once | 157, 160, 475 | 484, 954 |
| the leader lets only about 1 MB a shard into the log; a replica that declined is probed, and gets no real pull | 54 | 110 |

**Choice.** All of them. Sockets and queues know no priority, so pulls get it by keeping little push work in flight
(`replica/throttle.rs`). Entries that only wait for a disk come on top, or a slow disk would starve. Each
acknowledgement carries the client's share, so the rest of the backlog stays in the clients.

- The baseline declined what it had no room for, and the client sent it again with everything behind it. Twelve unpaced
  workers on a slow disk resent 158,272 pushes in 12 s and got 0.59 million rows a second.
- A slow node took 100 ms to *decline* a pull, and each client tried it again every second, for each shard.
- A leader notices that it is slow from its node's *followers*, which fall behind their groups. It then steps down
  without waiting to send its log. On six overloaded VMs that passed leadership round and round, 22 times in 15 s, so a
  node must now have kept up for two seconds before it is handed anything.

**What it cost.** Unpaced workers now run ahead of their pushes until their windows push back, so under overload an
acknowledgement takes one to three seconds, where the baseline's took under one. At first the window stopped such a
worker for 3 s at a time. It now admits one push for every two answered.

**Not built.** Making the leader wait for its slower follower. No rule that we found tells one that is 10% slower, and
worth waiting for, from one that was slowed tenfold before the load began.
