# 064: Why a slowed node stalled steps

**Problem.** With one node running 1 ms in every 10, some runs on disk had a step wait one or two seconds, and nobody knew in which call.
`embedps bench` now gives the time in `pull` and in `push` apart (6163a14), and the simulator can slow a CPU (d62a07f).

**No detector fitted.** Once pulls have gone elsewhere, such a node nearly keeps up. Its ticks are 9 ms late, not 100, and it answers probes in time. Its replicas are
not 150 ms behind, and its entries do not wait a second. Only its pushes queue. The code from before [062](062-delay.md) and that after it, in turn:

    embedps bench --rows 4000000 --workers 3 --warmup 3s --seconds 8 --fault slow --fault-after 1s --fault-for 6s

| | elections | longest step wait, ms | longest in `push`, ms | longest acknowledgement, ms |
|---|---|---|---|---|
| 6163a14 | 0 / 0 / 0 / 0 / 0 / 0 | 15 / 16 / 15 / 15 / 15 / 18 | 2 to 5 | 316 / 329 / 405 / 546 / 188 / 326 |
| 67a028c | 2 / 2 / 0 / 2 / 5 / 4 | 15 / 15 / 17 / 14 / 15 / 15 | 2 to 4 | 340 / 349 / 211 / 322 / 384 / 291 |

So the slowed node used to keep its shards in every run, on the edge of its capacity. These short runs did not tip it over.

**A wait can also be made of many small ones.** A step has 50 ms to spare, and one that takes longer delays the next. On a machine with other work, a
step waited 1,739 ms though no `pull` took over 193 ms and no `push` over 45.
