# 0023: Finding the slow server and the hot shard

Hedging hides a slow server from the workers, and so from the operator too. Someone on call must still find it in a
minute, at no cost to the job, and with metrics that do not grow with the cluster.

## The slow server

Timing pulls inside the server is the obvious measure, and it misses this fault. A node that is frozen for 9 ms in every
10 cannot see how long a request lay in its socket. In one run on 8 nodes:

| measure | the slow node | the others |
|---|---|---|
| a pull, inside the server | 1.9 ms | 0.6 to 1.1 ms |
| lateness of its timers | 4.9 ms | 0.8 ms |
| round trip, as its peers see it | 5.2 ms | 0.5 to 0.6 ms |

So the driver times the freshness probes that nodes exchange anyway. A slow node finds all its peers slow, so each node is
judged by the peer that finds it fastest, and against the median node. Timers, disk syncs and pulls are further signs,
which also say where to look. Under `embedps bench --fault slow`, `status` named the right node, and no other, after 4.3
and 3.2 s in two runs, and cleared it within 5 s of the end. With `--workload hot-shard` it named the shard, at 12 times
the median load.

## The hottest IDs

The plan was to sample a few IDs of some pulls into a heavy-hitters sketch. It was dropped before it was built: clients
deduplicate, so the hottest ID is one of a pull's thousands like any other, and hundreds of IDs are in every pull. What
remains of the skew is the order. IDs travel in order of first occurrence, so a frequent one comes early.

A node now follows one shard for some whole pulls, counts exactly, and breaks ties by place. On the benchmark's 400,000
rows, the ten IDs that it reported had the true ranks 1, 3, 2, 4, 6, 7, 5, 8, 11 and 13. If a job sorts its IDs, the shares
stay right, but ties go to the smallest.

Two things were wrong at first. Each round took the shard of the next pull, but a step sends its parts in order, so low
shards got most rounds; now they take turns. And the first ID of a table with a dozen rows outranked everything.

## The cost

All of it sits in the driver, outside the IO-free node. In a profile of 4 nodes under 4 workers, its functions took 0.7% of
the nodes' CPU time. Half of that is the hot IDs, whose budget is fixed and does not grow with the load. A node exports 134
series with two peers, and no label names a shard.

## Deploying

- One probe cannot serve Kubernetes. Liveness must ignore peers and full disks, which no restart mends. Readiness must go by
  the map, because a node with an empty disk has no replica that is behind, and a rolling update would run on past it.
- The crash mark dies with the pod. A `hostPath` would spare a new pod from asking its peers, but a mark left on a machine
  could later vouch for an old snapshot of the volume.
- On Ray a thread in the driver does the supervising. The cluster ends with the driver anyway, so an actor would add nothing.
