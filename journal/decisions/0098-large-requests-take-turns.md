# 0098: Large requests take turns

> **Superseded** by [1750](1750-read-permits-and-one-intake.md). One permit replaced the turns of large requests.

**Problem.** Copying 256 bytes took 3 to 6 ns within 4 MB of memory, and 25 to 40 ns beyond the cache. The prototype finishes each message before it reads
the next. A busy node of ours read up to a MiB from each client in a round, and as much from each of its two or three peers, so payloads waited and went cold.

**Method.** Whole runs differ by a fifth. So every idea got a switch (2bdb4a9 has most of them), and all nodes changed variants together every 0.16 to 0.8 s, in shuffled order within one run.
The figures are the median slice's server ns a row, on an idle Zen 3. Two variants that were the same differed by 5%.

| | three replicas | one replica | `one-shard` | nodes of four cores |
|---|---|---|---|---|
| before | 1,122 | 491 | 2,068 | 2,292 |
| **one large request at a time for each thread** (kept, 6f8f49a) | 1,055 | 481 | 2,040 | 2,264 |
| and rows worked on by the deciding task | 1,061 | | | |
| or sockets written by it | 1,064 | | | |
| or both | 1,043 | 473 | | |
| those two without the turns | 1,102 | | | |
| and a link's turn for every 256 KiB | 1,067 | | 2,014 | |
| and pools of buffers, with entries freed as soon as they are confirmed | 1,052 | 449 | 1,965 | 2,305 |
| four times the work handed to the rows | | | 2,026 | |

The variants of the last two columns had the turns, but not the work in the deciding task.

**Choice.** Only the turns (`node/intake.rs`). They gain about 6% with three replicas, which is near the noise, but all six variants with them beat both without. A turn is
not held while its connection waits, and requests under 64 KiB take none. The cost is that a pull waits for the turn of a large push that is ahead of it on the same connection.

The pools' 5% with one replica did not repeat on a busy Zen 5, at 608 against 565. There, too, answers that are not zeroed first gained nothing (1,892 against 1,860), and nor did threads that keep
to one stripe over many jobs (735 against 726).

**Guessed wrong.** The first comparison counted pulled rows alone, and showed a gain of a fifth for whichever variant let pushes pile up. The next one paid for them.

**Not built.** Sending by reference still has the faults that [071](0071-packing-the-log.md) names. It saved the prototype 7 to 13% here.
