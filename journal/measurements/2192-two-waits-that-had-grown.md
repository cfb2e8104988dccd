# 2192: Two waits that had grown

**Problem.** Since 656121a, the p99 wait of small steps had risen from 7.2 to 8.5 ms ([1751](1751-where-a-small-step-goes.md)), and the p99 acknowledgement of the unpaced standard job in four pairs of five ([1843](1843-the-standard-job-after-the-row-loops.md)).

**Result.** The first is gone. The second is not shown to be. **The targets for CPU are missed:** small steps cost 0.95 of 656121a's where 0.7 was asked, and the standard job 0.96 where 0.8 was.
These are three pairs on a Zen 3. In the last two its host withheld CPUs, so only the first is from a quiet machine.

| | 656121a | now |
|---|---|---|
| small steps: server ns a row | 4390, 7314, 6225 | 4164, 6375, 5973 |
| p99 wait, ms | 7.1, 26.8, 12.6 | 6.7, 16.6, 12.0 |
| p99 acknowledgement, ms | 42, 129, 66 | 26, 79, 47 |
| standard, in memory: server ns a row | 849, 1100, 1122 | 819, 1074, 1057 |
| p99 wait, ms | 36, 70, 49 | 38, 43, 49 |
| p99 acknowledgement, ms | 46, 75, 53 | 95, 49, 54 |

```sh
embedps bench --warmup 1s --no-pause --seconds 2 --rows 500000 --ids-per-step 100 --workers 24
embedps bench --warmup 1s --no-pause --seconds 3 --rows 4000000 --durability memory
```

## Small steps filled the window

Read permits made pulls quicker, and relayed pushes not. A push was then under way for about 13 steps in place of 11, so the window of 16 was often full.
Without permits the p99 wait was 7.0, 6.9 and 8.5 ms, and with them 11.2, 10.5 and 8.7.

| tried | result |
|---|---|
| the kept relay | 857 bytes sent for a row in place of 1,050; CPU and waits within the noise |
| small entries pay for turns as if they had 6 KB | the p99 wait fell by an eighth, but a row cost 12% more in the median |
| **among few sets, a worker whose window would fill within 100 ms does not relay** | 5582, 6495 and 7004 ns against 7304, 7082 and 6845 on a busy Zen 5, and acknowledgements in half the time |

Such a worker gets several answers to a packet anyway. The first version had one threshold. Workers near it kept changing their way, and each change held a push for 30 ms, which the story of a slowed node caught. So the way back has a bar twice as high.

## Entries waited behind all clients

On one thread, a pull now passes the queue of tasks once, and an entry passed it at both ends of each connection. So the connections for entries run beside the driver, as those for votes do.
On a busy Zen 5 the p99 acknowledgement was 119, 53, 74 and 110 ms with that, 114, 55, 138 and 148 without, and 97, 165, 129 and 149 with 656121a. That is weak evidence. Running the row jobs there too was worse, with up to 473 ms.

All versions have runs of over 100 ms. We guess that one node's core is then slower, by more than giving up its pulls can make good.

## Not built: an envelope, and runs of entries

A node's requests already share one packet, read, permit and message to the driver, and a turn's pushes one write, sync and frame. By a profile of small steps with call graphs, this is what each request or entry still costs by itself.

| decoding | encoding | proposing | appending | encoding the record | handing out the job |
|--:|--:|--:|--:|--:|--:|
| 3.4% | 2.1% | 1.1% | 1.4% | 1.5% | 1.1% |

Those overlap, and each push keeps its tag, index and checksum in any design. So we put the gain under 5%, for a second form of every request. Sockets take 24%, rows 18% and the log's thread 12%.

## The other targets

- **The later throttle of [1560](1560-what-the-latest-fixes-cost.md) is dropped.** With logs in `/dev/shm` for 9 s, it carried 1.20, 1.81 and 2.10 million rows a second, against 1.59, 1.97 and 2.77 without.
- In the standard job, rows take about 30% and the kernel's copies 14%, and nothing else over 4%. No further design was tried for it.
- `one-set` ([1752](1752-large-servers.md)) and the comparison with ps-lite ([1664](1664-beside-ps-lite.md)) were not measured again, and no change here aims at them. They stay missed.
