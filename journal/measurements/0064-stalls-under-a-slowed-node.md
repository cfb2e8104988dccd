# 0064: Why a slowed node stalled steps

**Problem.** With one node running 1 ms in every 10, some runs on disk had a step wait one or two seconds, and nobody knew in which call.
`embedps bench` now gives the time in `pull` and in `push` apart (6163a14), and the simulator can slow a CPU (d62a07f).

**It is `push` that waits, because the slowed node keeps its shards.** Once pulls have gone elsewhere, such a node nearly keeps up. Its ticks are 9 ms late,
not 100, it answers probes in time, and its entries do not wait a second. So no detector fitted. If it is just short of keeping up, the backlog grows at the
workers, until it is a second old and their windows close. The code from before [062](../decisions/0062-delay.md) and that after it, in turn:

    embedps bench --workers 3 --warmup 6s --seconds 12 --fault slow --fault-after 1s

| ms, the longest | elections | step wait | in `pull` | in `push` | acknowledgement |
|---|---|---|---|---|---|
| 6163a14 | 6 / **0** / 2 | 16 / **2,765** / 15 | 14 / 16 / 13 | 5 / **509** / 4 | 749 / **1,400** / 513 |
| f5d3487 | 2 / 2 / 2 | 18 / 15 / 15 | 15 / 14 / 14 | 5 / 2 / 2 | 527 / 394 / 347 |

Shorter runs (`--rows 4000000 --warmup 3s --seconds 8 --fault-for 6s`) did not tip it over. But 6163a14 held no election in six of them, with acknowledgements of
188 to 546 ms. 67a028c held 2, 2, 0, 2, 5 and 4, with 211 to 384. The last two are more than the three shards that had to move, which is not explained.

**Waits add up.** A step has 50 ms to spare, and one that takes longer delays the next. On a machine with other work, a
step waited 1,739 ms though no `pull` took over 193 ms and no `push` over 45.
