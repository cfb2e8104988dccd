# 0026: A slow disk must not be given more

> **Partly superseded** by [0059](0059-bounded-lag.md) for the worker's window, and by [0060](0060-grants.md) for the leader's credit.

**Problem.** Unpaced workers on a slow disk waited for seconds, and some steps failed. We had suspected the writes left
from filling the table. They are not needed: with the disk held to 100 MB/s by a control group, the cluster fell to a
tenth of what that allows. Four things fed each other.

- The leader's window grew with the time that a sync took ([011](0011-pulls-before-pushes.md)). But a longer window makes
  a longer sync. At two seconds each leader took its disk for hung and gave way, to a node with the same disk.
- A follower that the majority did not wait for was sent 16 MB a shard, with the same end.
- A worker was slowed only when its oldest push was a second old. By then it had queued a minute's work. It was let go
  on only while every shard had answered within the last half second, so a slow disk could stop it for good.
- A push unanswered for a second was sent again, and the repeat took the room of a new push. And the leader shared its
  credit among the sessions that had had a turn, so the slower it was, the more each was told to send.

**Tried**, each on top of the last. `embedps bench --no-pause --rows 2000000`, single runs on a busy machine. At 100 MB/s
twelve workers cannot step more often than once in 0.9 s.

| disk | | million rows/s | p99 step wait, s | p99 acknowledgement, s | elections | failed steps |
|---|---|---|---|---|---|---|
| 100 MB/s | before (4a9528b) | 0.01 | endless | endless | 21 | 20 |
| | windows held to what is answered (about e04b8c1) | 0.12 | 5.1 | 12.5 | 1 | 0 |
| | the same, after a warm-up of 30 s, with checkpoints | 0.07 | 7.3 | 13.3 | 0 | 0 |
| | and fewer repeats, and waiting sessions counted (70bbfb5) | 0.08 | 4.0 | 5.7 | 0 | 0 |
| the same, 96 shards | that commit, on a million rows | 0.0005 | endless | endless | 127 | 12 |
| | and the replicas share the working bytes (9365ffd) | 0.10 | 3.5 | 15.5 | 0 | 0 |
| 500 MB/s | before | 0.40 | 4.8 | 14.8 | 4 | 0 |
| | 70bbfb5 | 0.53 | 0.7 | 1.9 | 0 | 0 |
| memory | before, three runs | 2.9 to 3.9 | 0.08 to 0.13 | 1.6 to 2.2 | 0 | 0 |
| | 70bbfb5, in turn with those | 3.0 to 4.1 | 0.04 to 0.05 | 0.3 to 0.4 | 0 | 0 |

**Choice.** All of them. The leader makes room for syncs of up to 50 ms, and shrinks its window beyond 200
(`replica/throttle.rs`). A client's backlog is held to what the shard answers in two seconds (`core/window.rs`).

That much room is what carries a paced worker through an election, so it could not simply be made smaller. But a worker
that has once found its window full is outrunning the cluster, and room only lengthens its acknowledgements. It gets an
eighth, until it has not had to wait for a second.

A `--surge` offered 1.6 times what unpaced workers get in memory, and 1.9 times at 500 MB/s. It got 95% of their rate or
more, the nodes grew by 10% and 5%, and waits were normal 0.3 s and 1.0 s after its end.

**Guessed wrong.** That a window which shrinks when syncs are slow would do for any number of shards. With 96, three
seconds of writes were under way before the first slow sync had been seen.

**Left.** A new worker is trusted with ten pushes or 32 MiB, which a very slow disk takes many seconds over. And when every core
is saturated, as while the table is filled, a node that falls 150 ms behind the others still gives up leading.
