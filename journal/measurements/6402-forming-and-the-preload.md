# 6402: Forming takes six seconds, and the preload's parts were too small

[At full size](4921-where-the-time-goes-at-full-size.md), forming took 37 s, and nobody worked in the first 30. The preload took 93 s, where the limit is 6.

## Forming

We suspected a timer in the lobby that grows with the number of nodes. There is none that `init` waits for. Three facts point at the measurement instead.

- On 153 servers, `init` took 1.1 and 1.6 s.
- The observer started its clock when the command reached it, and met no other machine first. On 1,000 machines an order took up to 29 s to reach them all, as that run's faults showed. So `init` waited for servers that had not been started.
- With 513 nodes as processes on one quiet machine of 32 cores, all started beforehand, `init` said healthy after 6.6, 6.5 and 6.5 s on e24f8251, and 6.1, 6.1 and 6.2 s on 69c2ed80.

So `form` now meets all machines before it starts the clock. That is an inference until the next run at full size confirms it.

## The preload

`bench preload` pushed 16,384 rows at a time, which is 32 for each of 512 shards. A push now has at least 256 rows for each shard.
On those 513 nodes, one process loaded 20 million rows in these times, in turn:

| | seconds | CPU seconds of the whole run |
|---|---|---|
| e24f8251 | 63, 135, 61 | 1,735, 2,467, 1,680 |
| 69c2ed80 | 43, 44, 59 | 1,023, 966, 1,255 |

The other changes between these commits [gain nothing](5625-what-the-fixes-of-losses-cost.md) on the standard job. The nodes share one disk and their cores here, so this shows only the direction. It helps the benchmark, and no user's job.
`Table.load` also sends 4 MiB at a time, whatever the number of shards, and was not timed on 512.
