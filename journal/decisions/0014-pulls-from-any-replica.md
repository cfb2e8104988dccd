# 0014: Pulls go to any replica, not to the leader alone

**Problem.** Pulling from any replica (003) needs freshness proofs, a later acknowledgement, and hedging. Is it worth them?

**Built** (37d2cca, `EMBEDPS_EXPERIMENT=leader-pulls`). The client sends each pull to the shard's leader. When the leader
is silent it asks the others who leads, as it does for pushes. The servers are unchanged, so this measures the routing,
and not what the proofs cost.

Three runs each on a 32-core x86 machine: the standard workload on 4 million rows, 16 workers (1.5 million rows a
second), memory durability, 10 s, three clusters side by side. The fault pauses the node that leads most for 3 s.

| | any replica, hedged | the leader alone |
|---|---|---|
| healthy: median step wait, ms | 4.5, 6.5, 5.3 | 5.2, 5.5, 5.1 |
| healthy: p99 step wait, ms | 8, 12, 9 | 15, 34, 9 |
| healthy: server ns a row | 1536, 1933, 1656 | 1703, 1733, 1633 |
| healthy: pulls hedged | 0.3%, 0.4%, 0.1% | none |
| paused: p99 step wait, ms | 67, 16, 34 | 593, 537, 494 |
| paused: longest step wait, ms | **88, 20, 51** | **644, 678, 541** |
| paused: longest acknowledgement, ms | 604, 531, 531 | 936, 538, 507 |

No run had an error or broke a promise.

**Choice: any replica.** With the leader alone, every worker stands still for an election, five or six steps. With any
replica only the acknowledgements wait for it, and no worker waits for those.

In a healthy cluster these runs cannot tell the two apart. The leader's worse p99 is not its own: those runs were made at
another moment than the first column's, and the clusters beside them were slow then too. Data was at most 14 ms behind,
against 0 from the leader.
