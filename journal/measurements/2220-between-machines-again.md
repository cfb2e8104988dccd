# 2220: Between machines again

## The first cluster's question

None of this release's code has run between machines, where a packet costs a hundred times what it does on loopback, and
where machines differ in speed. One machine of 32 cores can show neither.

- Does `interactive` hold at two thirds of the floor's capacity on 64 machines, and if not, which machine or phase is late?
- Does a server among 48 carry 85% of what it does among 12, in `brief`?
- What do parts of 240 and 880 rows cost beside the floor, and what does overload cost on a real link?

48 servers need 24 machines for their workers. With four observers, so that four clusters of 12 can run side by side, that is 76 machines.

## The second cluster's question

Since the first, leads go by spare CPU, relays keep their bytes, and copies have a window. The first also lost its run of `brief` on 48 servers to a mistake in a command.
Does `interactive` hold now, and what does a server among 48 carry? 64 machines run the one, and 19 more the reference on 12 servers. Then 73 of those 83 run the other.

## The third cluster's question

On 64 machines the waits hold, and the acknowledgements miss by a little in two runs of three. Relays, larger frames and leads by spare CPU did not mend that. Two things need more machines:

- Relaying begins at 16 replica sets, and 64 machines have 13. With 51 sets, last time a worker's own core fell behind. Does the kept relay change that?
- In `brief`, does a server still carry 85% when it has 900 clients, and a step is a burst of 37 MB? Do the faults then cost no step?

That takes 256 machines: 153 servers, 102 for the workers, and an observer.
They first run as twelve clusters of 12 servers, with and without the wait for stragglers, which was logged in each collapse so far.

## The answers

[The results](../../benchmarks/results/fleet/README.md#the-fourth-series) took 180 core-hours. No run broke a promise. Most targets for speed are missed.

| target | result | |
|---|---|---|
| 64 machines: p99 wait 50 ms, three times | 47, 41, 41 ms with 13 workers. On the first cluster, with 16, seconds, as for 656121a | met on one cluster of two |
| and p99 acknowledgement 200 ms | 248, 145, 229 ms | **missed** |
| 256 machines: the same with prefetch | 3 workers of 38 fell behind for good, and the others' p99 was 140 to 1,700 ms. Without prefetch the median wait was 3.7 s | **missed** |
| a server within 1.3 times the floor | 1.5 to 1.7 with 294 rows in a part, and 1.4 to 1.6 with 926 | **missed** |
| `brief`: 85% of the 50 thousand rows a second among 12 | 43 among 48. Among 153, 42 did not hold, and nothing between 21 and 42 was tried | met on 48, **missed** on 153 |
| no failed or skipped step through faults | none among 48, at 35 thousand, or 25 for the zone. None among 153, at 21, though acknowledgements took up to 18 s after the zone's return | met at those loads |
| overload keeps 95% | Three servers: 99% with ten times the workers, and normal waits 3.8 and 4.4 s after surges. But pushes queued for 14 to 26 s. Among 153, only half of the steps were acknowledged in time | **missed** at size |

**A server's cost.** Its bytes are the floor's. With 926 rows it has about a sixth more packets, and with 294 three tenths more. Its process takes a fifth of the core where the floor's takes a twentieth, and the profile is flat.
The fit puts 0.14 cores down to neither rows nor parts. So the turns and ticks themselves are the next thing to look at.

**The limit is a set of three slow machines,** and a larger cluster has a worse one. Among 153, four sets had acknowledgements of 37 to 79 s, while the median machine was 66% busy.
Three things then make it worse. Followers vote a leader out though their own cores are as busy, so that one node gets all three leads. Hedges rose to 19% of all pulls. And leaders rest for stragglers.
The first could be mended by letting the groups' test of saturation count [the whole core](../decisions/2221-leads-by-spare-cpu.md). That was not tried, since nodes that share one busy machine would then keep a leader with a slow disk.

**Without prefetch a slow worker never catches up.** A step has 50 ms to spare, and the floor's steps do not wait for each other.

| tried, in runs of 15 to 35 s | result | |
|---|---|---|
| relaying parts of 78 KB among 13 sets, two pairs | a server's packets 2,545 to 2,270 a second, and 70 to 66% busy; a shard's median acknowledgement 45 to 70 ms; waits no better | not taken |
| notes that ride behind 1 MiB, with 4 MiB under way, one pair | as many packets | not taken |
| four connections for entries, three pairs | 84, 72, 61 thousand rows a second, against 72, 65, 70 | no gain shown on one core |
| no wait for stragglers, twelve pairs offered 65 thousand | a mean of 53.0 saved against 49.0, better in eight | kept, since it keeps the third replica level |

**Guessed wrong.** That the wait for stragglers was the whole collapse. And that no skipped step and no growing backlog mean that a load holds: at 42 thousand among 153 both were true, as the backlog was already full.
The script now also wants 97% of the steps saved.

**Not explained.** A fifth of the pulls were hedged among 153 even at 21 thousand, in the run with faults. And single readings of `status` said that a shard refused pushes or was unavailable, while no step failed.
