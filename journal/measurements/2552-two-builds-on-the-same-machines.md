# 2552: Two builds on the same 64 machines

**The question.** On 39 servers, `interactive` had p99 waits of 47, 41 and 41 ms with 13 workers and a build near 0.3.0 ([2220](2220-between-machines-again.md)).
With 16 workers, on other and noisy machines, it had 283, 473 and 957 ms ([2551](2551-the-largest-run.md)). Is that the machines and the load, or did `3e04fd35`, `a17f2890`, `e47f32e5` or `7836d52c` make it worse?
The tail is that of the slowest of 13 sets on unequal machines, which one machine does not show, and both figures are of this size. So 0.3.0 and today's build take turns on the same 64.

**The answer: the load and the machines. With 16 workers, 0.3.0 also waits hundreds of ms.** [Each run](../../benchmarks/results/fleet/README.md#the-fifth-series) had 8 s to warm up and 20 s timed, and no floor beside it.
The order was old, new, old, new, new, old, each with 13 workers and then 16. Each change of build formed a fresh cluster. All twelve runs kept the promises, and no step failed or was skipped. That took 13 core-hours.

| workers | build | p99 wait, ms | the median worker's | p99 acknowledgement, ms | hedged, % | a server's µs for a row |
|--:|---|---|---|---|---|---|
| 13 | 0.3.0 | 52, 58, 58 | 43, 36, 37 | 274, 251, 206 | 1.1, 0.7, 0.6 | 5.1, 5.1, 4.8 |
| 13 | `70ffda21` | 80, 385, 50 | 37, 34, 32 | 364, 210, 166 | 0.5, 0.6, 0.3 | 4.8, 5.0, 4.8 |
| 16 | 0.3.0 | 242, 467, 204 | 119, 51, 42 | 307, 747, 336 | 2.5, 1.7, 1.7 | 4.4, 4.3, 4.2 |
| 16 | `70ffda21` | 124, 266, 79 | 42, 42, 50 | 247, 553, 250 | 1.0, 1.9, 1.6 | 4.3, 4.2, 4.1 |

The p99 is mostly the backlog of one worker. The same machine had the worst in ten runs, five of each build, and the second worst in the other two.
The machines of 2551 were worse still: with 16 workers their median server lost 4 to 7% of its core to the host, and here 1 to 2%.

**Not settled.** With 13 workers the new build was worse in two runs of three, once by far, and it hedged less. Its median worker was faster in all three.
Three short runs cannot rule out that fewer hedges cost a slow worker something, nor do they show a gain with 16. Neither build met the targets three times. Nothing was changed.
