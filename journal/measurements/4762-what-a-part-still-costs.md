# 4762: What a part still costs

## The problem

A step of 916 rows on 16 shards of a set should cost three quarters of what it does on 41a38813. **That is missed.**

```sh
embedps bench --workload one-set --threads 3 --rows 4000000 --ids-per-step 1260 --workers 56 --shards 16 --warmup 1s --seconds 2
```

## The profile

These are server ns a row before the changes, from one profile each on a very busy Zen 5.

| | 16 shards | 3 shards |
|---|--:|--:|
| the kernel | 780 | 753 |
| loops over rows | 494 | 418 |
| the replicas' logic | 196 | 87 |
| tokio | 128 | 77 |
| the node's queues and connections | 160 | 84 |
| the allocator | 110 | 54 |
| `memmove` and `memset` | 88 | 33 |
| sections and screening | 83 | 28 |
| codec and `Bytes` | 79 | 38 |
| the rest | 138 | 75 |
| all | 2,256 | 1,647 |

On loopback the kernel costs the same for either, so parts already share their packets. A step took about 40 of them, of which its bytes need 23, and about ten writes.
The other 600 ns are spread over hundreds of functions, of which the largest has 1.6%. Most of those only touch what another thread has just written.
The target needs nearly all of that to go, which takes one entry and one answer for a set. That would touch sessions, splits and elections, and was not begun. Three shards in place of 16 give as much today.

## What was changed

- A node with five replicas for each thread, and at least 16, leaves its tables undivided. Even a shard with ten times its share then needs less than a thread for its rows.
  Such a node also has no tables to copy when they all pass 16,384 rows ([4630](../decisions/4630-stripes-without-a-stall.md)). A shard keeps that choice until the node restarts.
- A connection wakes the driver once for up to 128 KiB of small requests. The driver starts a shard's task, and a client's writer, once after all its outputs.
- An entry node no longer copies a relayed part that is large beside its head. That was the 1.6%. Nor does it screen the parts of shards that another node should lead.
- Small pushes begin in steps of 256 KiB, in place of 64.

## Each by itself

These ran alone on twelve cores of a virtual Zen 3, with [switches](../patches/4761-switches.patch). All lines lack the copy. The host's other tenants changed the workers' cost as well as the servers', so the last column divides one by the other.

| | Server ns a row | Over the workers' |
|---|---|---|
| nothing else | 1,848, 1,876, 1,850 | 2.67, 2.66, 2.58 |
| no stripes, and one wake-up for a client's answers | 2,168, 1,902, 2,079 | 2.71, 2.53, 2.62 |
| and one for its requests, and for a shard's pushes | 1,947, 2,032, 2,505 | 2.47, 2.57, 2.90 |
| and no screening of relayed parts, and steps of 256 KiB: **about as chosen** | 1,788, 1,762, 1,786 | 2.42, 2.58, 2.44 |
| the third, and a task that ends with its line does not yield first | 1,930, 1,946, 1,773 | 2.42, 2.54, 2.47 |
| the fourth and the fifth, with the sockets polled every 61 tasks | 1,583, 1,906, 1,956 | 2.45, 2.51, 2.60 |
| the third, with turns and a window of 4 MB | 1,879, 1,901, 2,155 | 2.42, 2.42, 2.55 |

No single change shows above that noise. The last three were dropped, since they would make heartbeats or pulls wait longer.

**Guessed wrong.** That threads wake each other for each part. At full speed all three nodes together slept only 1.5 to 3.5 times for a step, with the changes or without.

## In turn with 41a38813

Five pairs on twelve cores of a Zen 3, with the round's other changes. The paced job has 2 million rows and a step every 28 ms, which is 1.7 million rows a second.

| | 41a38813 | Now |
|---|---|---|
| unpaced: server ns a row | 1,811, 1,682, 1,975, 2,190, 2,452 | 1,850, 1,925, 1,971, 2,317, 2,224 |
| paced: the same | 2,297, 2,341, 2,421, 2,615, 2,362 | 2,302, 2,240, 2,361, 2,470, 2,362 |
| paced, with a wake-up for each request, push and answer | | 2,228, 2,273, 2,359, 2,722, 2,393 |
| the growing table of 4630: median step wait, ms | 4,033, 3,152, 3,745, 4,000, 3,446 | 4,631, 712, 327, 1,672, 507 |
| its longest | endless in all five | endless, 795, 521, 2,101, 711 |

**The cost is 1.00 of what it was.** The shared wake-ups gain nothing that we can measure, even with cores to spare. They were merged before these runs ended, and `node/handover.rs` could go again.

The growing table waits 0.19 as long at the median, which meets its target of a quarter. But one run was as bad as 41a38813, though no table is divided any more, and another waited 2 s.
So dividing was not the only cause. All shards also move their rows to larger pages at 4 MiB, on memory that the machine may never have touched. That is a suspect, and was not tested.

## The standard job in memory

Its nodes have one thread and large parts that go straight to their leaders, so nothing here applies to it. **Its target of 0.85 was not attempted,** and the 7% that were lost since b4c82adb are still not explained.
[2522](2522-warm-buffers-and-the-lost-gain.md) has its profile and what has failed.
