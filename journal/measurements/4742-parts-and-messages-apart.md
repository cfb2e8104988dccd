# 4742: Sizing, with parts and messages apart

**The problem.** The sizing page charged the servers 185 µs for each part, and so asked for 90 cores on each server of the largest job. That cost was fitted where three parts always shared one message,
so it could not tell a part from a third of a message. With 16 shards in a set it charged the message five times.

**On loopback,** one set of 41a38813 in memory cost 1,190, 1,276, 1,428 and 1,710 ns a row with steps of 916 rows on 1, 3, 6 and 16 shards. With steps of 2,650 rows it cost 1,039, 1,293 and 1,732 ns on 3, 12 and 48.
Those are medians of three on a virtual Xeon, and fit 0.9 µs for a row, 30 for a part and 210 for a message. The disk added 0.7 µs a row.

**Between machines,** 12 one-core servers on disk ran the same rows in other shapes, for 30 s each (`benchmarks/results/fleet/22a`). Each figure is one run, of a server's process and its whole machine.

| thousand rows a second | rows a step for a set | 12 shards | 48 shards | 192 shards |
|--:|--:|---|---|---|
| 20 | 2,778 | 0.129 and 0.30 cores | 0.149 and 0.33 | 0.253 and 0.47 |
| 45 | 2,778 | 0.187 and 0.49 | 0.218 and 0.51 | did not hold: 36 were saved, with 24 elections |
| 20 | 347 | 0.167 and 0.37 | 0.230 and 0.46 | |

With three faster runs on 12 shards, that fits 1.5 µs for a row, 92 for a part, 424 for a message, and 2 ms a second for each replica. Packets hardly grew with the shards.

**We guessed that a part would cost 30 µs here too, and it costs three times that.** These cores are slower, and mostly idle, so each part is a wake-up with cold caches. That is a guess too.
The page now gives both sets of costs. The largest job needs 40 cores a server by the first and 83 by the second, with three nodes on each machine. Neither was measured at that speed.

A term for messages made the workers' fit worse on other machines, by up to 118%, so their formula stays.

**Shards.** One for each node was cheapest in both places, and the page advises one or two. The default stays at four, since a slow or lost node's load then moves in smaller pieces. We did not measure what that is worth.

**Wear.** The log takes 792 bytes for a row, and checkpoints up to 1.14 times that ([4632](../decisions/4632-checkpoints-as-fast-as-the-log.md)). That is 146 TB a day for each million rows a second. The largest job's figure had left out the checkpoints.
