# 0032: Separate machines, up to 16

**Problem.** Find what breaks at 16, 64, 256 and 1,000 one-core machines.

**What ran.** Six, and later 16. Requests for more were refused for lack of capacity. So fan-out on a real network,
3,000 workers on separate machines and the loss of 1% of a large cluster are all untested, and the scripts in
`benchmarks/machines` have never run on more than 16. `git show 9a108be:benchmarks/results/machines/README.md` has the
figures. No promise was broken.

**What broke at 16.** The capacity: 36% of the network's limit, where the target is 70%. The limit is what a core moves when it
does nothing else, and here the same core must also keep the rows and write the log. And the machines were unequal: for
nearly the same rows, one server spent 14 s of CPU and another 8. Every step waits for the slowest, which was 85% busy at
the first load that missed, when the median was 69%. Each server got about as far as on six machines, 68,000 rows a second
against 60,000, at the same CPU for a row, so size was not the cause. The faults cost no step more than 77 ms.

**What broke at six.**

1. *The tail, long before the network's limit.* Servers carried 84% of what the network allows, but met the targets for
   waiting only at 45%. Here the network is paid for with the server's own core, so 67% of its limit was already 90 to 100%
   of the core, as measured from outside. With cubic in place of BBR, p99 waits were 37 and 71 ms against 49 and 426. Those
   were single runs of half the length, on machines whose host came and went, so nothing was changed.
2. *Leadership goes round under overload.* A node that does not keep up hands its shards over. When all are overloaded,
   nobody gains: with no pause between steps there were 22 elections in 15 s, waits of 7 s, and 92,000 rows a second for
   each server where a schedule had got 112,000. How much of that the handovers caused is not known. Not fixed here.
3. *A rebuild stalls steps.* Losing a server cost at most 81 ms, but rebuilding its replicas made workers skip 15 steps.
   A copy may take 400 MiB/s, four times this network, and all three went to servers that were already busy. Not fixed; see below.
4. *A pause cost 123 ms,* not when it began but from two seconds in, for about two seconds. The cause was not found.
5. *Small messages.* With parts of 55 rows the machines were 81% busy at 36,000 rows a second, and fell behind at 73,000.
   Among 600 servers parts are smaller still. So on such machines, expect 1,000 to miss a target of 80% of the small
   cluster's load.

**Tried for 3:** a copy rests for twice as long as a slow piece took (`4706089`). With no machines at the time, it was compared in network
namespaces on one busy machine: four servers, one of them killed, two runs each.

| links | | rebuild, s | p50 wait, ms | p99 wait, ms |
|---|---|---|---|---|
| 800 Mbit/s | as it is | 10, 15 | 1,031, 1,056 | 2,232, endless |
| | resting | 22, 22 (after the load had ended) | 689, 827 | 2,206, 2,445 |
| unlimited | as it is | 2.1, 1.8 | 7, 5 | 19, 18 |
| | resting | 4.4, 2.9 | 6, 5 | 26, 18 |

It left the shards short of a replica for about twice as long, and workers still fell behind, so it was removed. The test was
poor as well: on the slow links, workers that had once fallen behind did not catch up even after the copy had ended.

**Guessed wrong.** That the size of the cluster would be ours to choose. And that 512 shards would do for 3,000 workers with
600,000 IDs a step: [the sizing](../../docs/sizing.md) needs sixteen times as many, because one thread works on a replica.
