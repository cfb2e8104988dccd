# 2551: The largest run

## The questions

1. **64 machines.** With [fewer hedges and no votes among saturated nodes](2550-what-tips-a-set-over.md), does `interactive` meet both targets three times? 19 more machines give this build's reference for `brief`, on 12 servers.
2. **256 machines.** One set by itself no longer tips over. Does the worst of 51 now carry 85% of that reference, and does `interactive` hold with prefetch?
3. **1,000 machines,** only if 256 hold a useful rate without a failed step. The full shape has never run: 512 shards, 3,000 workers with 121 MB in a step, and 1.5 million connections.
   Does it form, carry that rate, and keep the promises through a pause, a destroyed server and a zone's outage? It takes 513 servers, and a machine's memory holds about seven such workers.

256 machines held 35 thousand rows a second a server, and 42 without a failed step, so the third was asked for.

## The answers

[The results](../../benchmarks/results/fleet/README.md#the-fifth-series) took 794 core-hours, 700 of them on 1,000 machines. Every run kept the promises. **Every target for speed is missed.** Rates are in thousands of rows a second a server.

| target | result |
|---|---|
| 64 machines: p99 wait 50 ms and acknowledgement 200 ms, at two thirds of the floor's capacity | That was 29 workers, and 56% of their steps were skipped. With 16, waits were 283, 473 and 957 ms, and acknowledgements 372, 668 and 1,198. The floor's own wait was 58 ms. |
| 256 machines: the same at half, with prefetch | 2,353 and 599 ms, and no step skipped. The longest waits were those of the busiest workers' machines, at 88%. Without prefetch the median was 1 s, and 172 steps were skipped. |
| a server within 1.3 times the floor | 1.5 to 1.6 with 294 rows in a part, and 1.4 to 1.6 with 926. Nothing was tried. |
| `brief`: 85% of the 60 among 12 | Among 153, 35 held well. 42 held with a median acknowledgement of 12 s, which is 70%. Among 513, 35 did not hold, and 3,842 steps of 9,016 failed. No lower rate ran without faults. |
| no failed step through a pause and a destroyed server | At 25, 3 steps of 4,870 failed. No wait was over 765 ms. |
| nor through a zone's outage | At 18, 4,341 steps of 5,065 failed. |
| overload keeps 95% | 12 servers that were offered 70 saved 63. Among 513, a step counts only once its slowest shard has answered, which left 10 of 35. |

Nearly all of those steps failed because one of their 512 parts was still unanswered two minutes after the run. Nothing was tried for the pushes that queue behind full links.

**The shape itself works.** 513 nodes formed a cluster in 46 s, and took 513 million rows in 110 s. At 35 the median server was 62% busy, exactly as among 153, and under 1% of pulls were hedged.

**Three things broke it.**

1. *An overloaded set stays so.* At 35, two sets of 171 fell minutes behind, and the others kept up or nearly so. Their machines handled 67 to 109 packets for each MB, where others handled 35.
   That fits the probes of 3,000 waiting workers, which [may come 500 times a second](../decisions/0105-crowds.md), but no packets were captured. Fewer probes would find a hung leader later.
2. *Seeds and the catalog's leader pay for every node.* Each of those four handled about 2,000 to 2,800 packets a second beyond what its bytes explain. The leader had over 2,000 connections,
   and both ends of one between nodes send a pulse every 3 s. The first guess, announcements, was wrong: those come every 5 s. Pulses only while something is awaited would need a new level.
   The catalog's set also had one shard fewer than the others, so the destroyed server's shard moved there. Acknowledgements then rose from about 4 s to two minutes.
3. *The zone was not waited for.* The run had shortened the grace period to 20 s, which at that size is also when a node first counts as down. So each node was given up before most of its zone seemed silent.
   An outage of 30 s caused 714 copies, and the cluster was healthy again four minutes later. The default grace period was not affected, and a zone now counts as silent earlier under a short one. A zone's outage without that rebuild has not been run at this size.

**Not explained.** Four servers' machines vanished. Two had 2.5 GB free shortly before. The other two went during the zone's rebuild, and may have run out of memory.
