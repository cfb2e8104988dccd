# 4840: Who loads the cluster

## The problem

In a trial, a backfill raised a job's p99 wait from 11 to 53 ms. `status` said healthy, and no figure was by table or by client.

## What is a client

| option | verdict |
|---|---|
| A connection | Its port differs at each node, so nothing adds up. Among 3,000 workers, a list of 16 shows chance. |
| A host | Two jobs share hosts, and one job has hundreds. |
| A writer's name | Readers and most backfills have none. |
| **A name that the client gives, and its token's prefix** | Chosen. The default is the script's name, so a job's workers add up and the labels stay the same across restarts. Up to three hosts are shown with it. |

The name is one more message on each new connection, and needs no answer. It never holds an argument of the program, since anybody may see the page.

## How rows are counted

Most pulls never reach the driver, so the counting is in each connection's task. To count every section of every request would put a lock and a search on the path of each pull.

- One request in n, for a fixed n, misses a backfill's few large pushes, and is needlessly rough on a quiet node.
- So each second begins by counting all. After every 8,192 sections, the size that is sure to be counted doubles, and a smaller request counts by chance, with the matching weight.
  The cost grows with the logarithm of the load. A request that is passed over costs a load, a hash and a comparison.
- In the unit test, 3,000 workers send 300,000 small pulls in one second. Under 10,000 are read, their sum is within 5%, and the backfill's is exact.

A node keeps only its own figures, and sends them only when `status` asks. A scrape works out the node's replica set from the map, as it already did its readiness.

## When waits count as risen

No time is too long in itself, so each node keeps the 95th percentile of every five seconds for an hour, and takes their lower quartile as usual. `status` goes by the median node.

**A wrong guess:** that one rule, threefold and over 10 ms, would do for both pulls and pushes. On three nodes of one thread, a backfill raised three workers' median wait from 2.6 to 9 ms, and only one survey in five warned.
Pulls took 0.9 ms in the node in place of 0.2, far below that floor, since their wait in the socket is not timed. Pushes only doubled, from 18 to 40 ms, since most of their time is a sync. Each now has its own factor and floor.
With those, no survey of six warned before the backfill, and all five did during it. That run was on a busier machine, where the workers' median wait rose from 5 to between 12 and 58 ms. Both were single runs.

The cost of the counting was not timed against the commit before.
