# 0027: Slack around a missing leader

> **Partly superseded** by [0063](0063-elections-by-rank.md). Voters now stand by rank, so votes do not split.

**Problem.** With a leader paused, the longest acknowledgement was 994 ms against a limit of a second, and in memory
mode all six of its replicas were copied anew. A node that is cut off had not been measured.

## An election could take two timeouts

Two followers that stand within a message's time of each other split the vote, and Raft waits as long again. Now the one
that can win stands again within four ticks (`replica/rivals.rs`, 903efc4). In the simulator, 1,000 pauses with
messages of 5 ms:

| until there is a new leader, ms | median | p99 | longest | over 800 |
|---|---|---|---|---|
| before | 491 | 1,131 | 2,257 | 63 |
| now | 494 | 705 | 740 | 0 |

A shorter timeout was not tried. It would help the median too, but a busy node would sooner be taken for gone.

## Who keeps the entries that a silent replica lacks

Every replica kept them, up to 256 MB a node. `embedps bench --durability memory --rows 8000000 --fault pause`, two runs
each. Compilers shared the nodes' cores, so the waits are rough.

| kept by | workers | longest step wait, ms | copies | all replicas back, s | peak bytes a row |
|---|---|---|---|---|---|
| all, 256 MB (7c7e2c7) | 14 | 580, 109 | 6, 6 | 5.2, 5.6 | 370, 368 |
| all, 2 GB (the same, `EMBEDPS_EXPERIMENT=long-cache`) | 14 | 1,306, 759 | 0, 0 | 1.8, 2.5 | 360, 368 |
| all, 256 MB | 12 | 548, 86 | 6, 6 | 4.7, 5.1 | 371, 369 |
| the leader, 256 MB (7229428) | 12 | 57, 32 | 0, 3 | 0.9, 4.1 | 339, 363 |
| the leader, 512 MB (the same, `long-cache`) | 12 | 67, 45 | 0, 0 | 0.8, 0.9 | 339, 338 |

**Guessed wrong:** that more cache costs only memory. In this virtual machine a page is dear the first time it is touched,
and during the pause the nodes spent a third to a half of their CPU on that. It was the cache that stalled the steps.

**Choice: the leader alone, and 512 MB.** It takes new memory half as fast, and should last some 3 s at 1.8
million rows a second on four nodes. The price is that if the leader fails too before the replica has caught up, that
replica needs a copy. Followers still keep entries for a replica that answers, and while they hear no leader.

## A node that is cut off

`--fault cut` and `cut-peers` cost no error. On disk, with five workers, the longest step waits were 30 and 40 ms and the
longest acknowledgements 599 and 555; `slow` gave 20 and 444. But TCP brings a node's connections back up to two seconds
apart, and after cuts of about 3 s a node that led again held up pushes for 250 ms, with up to four more elections. So
a node that was silent is now handed nothing for 2.5 s (9365ffd). Making every heir wait longer was tried first, and broke the
story of a hot shard, whose leader then changed late.

## Not changed

A growing table causes no pause, but pays for first touches too. With a tenth of the IDs new (`--new-ids 10`), the p99 step wait was
12 ms on disk, and 40 ms in memory at a million rows a second. With three tenths the cores were full, and it was 144.
