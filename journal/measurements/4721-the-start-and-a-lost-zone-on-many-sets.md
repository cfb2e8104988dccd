# 4721: The start of a crowd, and a lost zone, on many sets

## The start

Every worker connects to every node, so the only costs that gather at one node are the first map and the lookups of tables. Workers already begin at a random seed.
But the catalog's leader answered all 6,000 lookups of 3,000 workers. In two of three bursts on the rig it was voted out of its shard as slow, and relief then kept it without a lead for 70 s.

| option | verdict |
|---|---|
| Relay the lookups through any node | Each of 513 nodes would open links to the leader, which costs about as much as the workers' own connections. |
| Let the existing request be answered by followers | A client that has been refused a change reads the map to learn whether an earlier copy was applied. A follower may lack what is applied and not yet acknowledged. |
| **A new request that any voter answers** | Chosen, for opening tables in a crowd. It waits for a new freshness proof, so it shows every acknowledged change. |

In one burst with it, the three nodes handled 6,519, 7,278 and 6,891 packets a second in the first five seconds, and there was no election. A large catalog has five voters, so the load is divided by five and still grows with the job.

## A zone that is cut off for two minutes

Neither run had real load. Both outlasted the default grace period, so the zone's voters became learners and were promoted again.

| | simulator | processes |
|---|---|---|
| nodes and shards | 150 | 150 |
| workers | 8 with the patience of 3,000, whose answers came 250 ms late | 8 |
| failed calls or steps | none | none |
| slowest push | 3.0 s | 2.2 s |
| elections, for 51 leads in the zone | 102 | 107 |
| packets a second at the catalog's leader in the worst 10 s, and at the median node | 364 and 124 | 1,634 and 257 |

The processes' leader was 27% busy on a slow virtual core when the voters were demoted, and 35% when the zone returned, against 6 and 9% at the median. Each leader with a change of members announces that directly, and opens a link for it, and so does each node that returns.
That grows with the cluster, to about a second of such a core for every 40 nodes, spread over 20 s. It was left: on 513 slow servers we expect the leader's own set to fall behind by about ten seconds, which should fail no step.
A run of 513 nodes in the simulator was given up, since the machine had no time for it.

## Not built

- **The catalog's members still handle twice the packets of an idle node.** The difference is about 120 packets a second at any size, or 2% of a slow core, and comes from the statuses between five members.
  Rarer statuses would change the catalog's freshness proofs and its detection of failures.
- **After a change of the map,** workers fetch it from the node that first shows it, which is mostly a member of the catalog. That is one small answer for each worker, and at most four a second while the map keeps changing.
- **Idle replicas are still ticked 40 times a second** ([4601](../decisions/4601-ticks-crowded-out-the-inputs.md)). A server of the large cluster has three.
