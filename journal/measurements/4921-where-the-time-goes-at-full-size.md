# 4921: Where the time goes at full size

This is `brief` on [513 servers with 3,000 workers](4920-the-full-shape-on-1000-machines.md), on cd35156a. **Each figure is from a single run, on unequal virtual machines** whose one core also carries their network's tunnel.
`1000b/breakdown.txt` in [the results](../../benchmarks/results/fleet/README.md#the-seventh-series) has the figures, as `benchmarks/machines/breakdown.py` printed it.
The machines' times in the last two rows, and the last row's shares, were read from the samples directly, to within 5 s, since that script also counts any server whose replica was stale for a moment.

**The job took 4.1 times the limit, and its start 9 times. The aim is twice.** That rate did not quite hold, and 34.7 thousand rows a second, which was all saved, is 4.0 times the limit. Servers mostly send, and every step waits for the few sets on the slowest machines.

## How the limit was counted

Minutes before, the same machines ran `fanout_floor.c` in 42 groups of 12 servers. It moves the job's bytes in parts of the job's size, keeps three copies on disk, gathers and updates rows, and does nothing else.
Its median server was 36, 58 and 88% busy at 40, 80 and 120 thousand rows a second. That line reaches a full core at **140 thousand, or 7.1 µs a row.**
A *round* is one step of each worker, or 2.8 million rows for each server, so it needs at least 19.8 s. The other limits take the floor's 222 MB a second for the bytes of their phase.

This limit is generous. It is the median machine's, with 8 clients in place of 3,000, and the floor has not run on 513 servers. It is of these machines, too: on loopback, `rows_floor.c` needs 0.8 µs a row.

## The table

Times are in seconds. Shares are percent of the machines' time until the 90%, or over the window for a steady run. *Host* is time that the hypervisor took away. A set is *behind* while a push there has waited 0.5 s.

| phase | took, and the limit | half / 90% / last | single ones, p50 / p99 | servers: computing / sending / disk / host / waiting | workers' machines: the same | why the last were last |
|---|---|---|---|---|---|---|
| forming | 37; a few round trips | 513 servers: 31 / 31 / 33 | | 1 / 3 / 0 / 1 / **94** for the next request | idle | **Waiting.** Nearly all became ready together, and we do not know what took the first 30 s. The last three also hold the catalog. |
| preload | 93; 6 | 486 workers' machines: 87 / 91 / 92 | | 10 / 35 / 8 / 5 / **42** for the next request | 2 / 17 / 0 / 4 / **78** for the servers | **Waiting,** and hardly a tail. A push has only 32 rows for each shard, and waits for all 512. |
| the steady job, offered 41.7 thousand rows a second | **82 a round; 19.8** | 171 sets, by their median acknowledgement: 1.0 / 1.6 / **44** | a step's wait: 0.15 / 42 | 11 / **50** / 7 / 13 / 15 for the next request and 4 for a set that is behind | 3 / 24 / 0 / 8 / 40 for rows and 25 for acknowledgements | **Slower machines.** In the last 18 sets the busiest server lost 26% to its host, against 17%. It had the same shards, leads and bytes, and a fixed loop was no slower on it. |
| its pulls | 0.6 for a worker's 125 MB | workers' machines, by their median: 7.3 / 14 / 16 | a step's: 7.9 / 29. Inside one server: under 0.00025 / 0.064 | as above | as above | **Waiting** in line at servers. The last 49 were as busy as the rest, and no slower. |
| its acknowledgements | 0.6 | the same: 53 / 57 / 61 | a step's: 55 / 118. Inside one server, once taken: under 0.064 / 0.512 | as above | as above | **Waiting.** All wait for the same worst sets. |
| the start: all workers have rows | 81; 3.3 | workers' machines: 52 / 63 / 81 | a worker's: 40 / 66 | 9 / **53** / 5 / 22 / 7 and 4 | 4 / **52** / 0 / 18 / 26 for rows | **A slower machine, or more work.** One of the last three lost 41% to its host, against 17%. The other two had seven workers in place of six. |
| the start: all have saved a step | **177; 19.8** | 136 / 152 / 177 | a worker's: 99 / 156 | 9 / **49** / 6 / 18 / 11 and 6 | 4 / 38 / 0 / 11 / 22 for rows and 26 for acknowledgements | **Waiting** for the worst sets, whose median push took 51 s against 14. The last 49 also lost more to their hosts, 14% against 10%. |
| the rebuild, at 34.7 thousand | 205 until healthy; 60 of grace and 1.3 | 9 servers that took its shards: 139 / 189 / 189 | a step's wait: 0.11 / 0.89. Its acknowledgement: 22 / 36 | 10 / **46** / 7 / 6 / 29 and 3 | 2 / 20 / 0 / 6 / **66** for acknowledgements and 5 for the rest | **Waiting** for their turn. Each shard's first copy was done by 119 s. It then moved to the new set whole, by two more copies that took 35 to 70 s on busy servers. |
| the zone's catch-up, at 34.7 thousand | 204 until healthy; 15 for 3.3 GB of log | its 171 servers: 112 / 132 / 207 | a step's wait: 0.14 / endless. Its acknowledgement: 62 / endless | 9 / **41** / 5 / 9 / 30 and 7. The zone's own: 7 / 32 / 5 / 6 / **39 and 12** | 3 / 20 / 0 / 5 / 38 for rows and 34 for acknowledgements | **Waiting** for a busy leader, which paces the replay. The last 18 were only 51% busy. Their busiest partner was 85% busy, against 76%, and led two shards in place of one. |

*Computing* is the user time of embedps. *Sending* is the kernel's time and the tunnel's, and the tunnel is 43 of the steady job's 50 points. *Disk* is the CPU time of the threads that write, and the wait for them, which is one point.
The last two rows count from the order for the fault or its end, which took up to 29 s to reach all machines.
A worker sleeps where a real one would compute. In the start, the workers' next steps run beside their first: all the steps of that run would need 46 s.

## What stands in the way of twice the limit

Twice the limit is 14.3 µs for a row, on the worst set. The average server spent 18.7 µs for each row that it applied:

| the tunnel | the rest of the kernel | the host | computing | disk |
|--:|--:|--:|--:|--:|
| 10.1 µs | 1.6 | 3.1 | 2.5 | 1.4 |

1. **The network's cost, which grows with the crowd.** With no computing at all, a row would still cost 16 µs. At about this rate the floor's server was 36% busy with 1,750 packets a second.
   Ours was 57% busy with 2,000 among 12 (on other machines of this kind), and 80% with 2,500 among 513. So each packet costs more too, perhaps because the tunnel has 486 peers, which we did not measure.
   What we can change is the number of messages. In a second a server got 41 pulls, but also 46 offers and 12 probes, and sent 19 notices. The offers come from the slow motion, whose period outlasts a standing grant.
2. **The tail.** The median server applied 42.8 thousand rows a second, but steps were saved at 33.9. Five sets of 171 were 14 to 41 s behind on average. Their shards began to move only about 150 s after they fell behind,
   and a set that takes a fourth shard gets a third more work. Smaller pieces, moved sooner, are the remedy to try. More shards cost [more for each row](4742-parts-and-messages-apart.md).
3. **The start.** It makes 1.8 million connections and two pulls for each worker, and servers were 95 to 98% busy for a minute. A steady run's warm-up does the same more slowly, and left a third of the servers over 5 s behind.
   Most recovered within two minutes, and the worst did not. So a job that started more gently might hold a higher rate. That was not tried.

A faster loop over rows would gain at most a seventh. We had guessed that slow machines have slower processors, but the fixed loop took 2.3 to 3.5 ms and did not tell the last from the rest. What does is the time that their hosts take.
