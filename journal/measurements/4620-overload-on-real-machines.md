# 4620: One overloaded set on real machines

## The questions, written before any machine was borrowed

The rig of [4340](../decisions/4340-a-late-request-costs-the-same.md) shares one kernel, whose threshold for socket memory is thirty times that of a 4 GiB server.
Its network has no queue and no loss, and its costs are a model. So only separate machines can answer these:

1. A burst of pulls failed thousands of steps on real machines, each time with socket memory at Linux's threshold. Is that threshold the cause, or a symptom?
   Raising it on the servers tells the two apart.
2. Once the rig passes, does one real set hold at 110%, 200% and 1,000%, through a dip and a member's absence, and when all workers start at once?

The smallest cluster is three servers of one core and one machine of eight for the workers. `benchmarks/crowd/apart.py` runs the rig's scenarios on it.
Question 2 has eight scenarios, and machines differ by up to a factor of two, so each scenario runs on three different sets. Eight such sets run side by side, which takes as many core-hours as one set 24 times.

## The answer

**No set collapsed and no step failed, but the target for overload is missed.** All 72 runs kept the promises: 32 with 3,000 workers, and 40 with 30 that measured the capacity.
They checked 871,355 pulls and 2,633,869 saved pushes, and the replicas were identical after each run.

| target | result |
|---|---|
| offered 110%, 200% and 1,000%: 90% of the capacity is saved, with no election, and memory stays bounded | **Missed** in nine of nine runs of 90 s, which saved 72 to 81%. One had elections. Four of eight runs of 330 s met it. Memory stayed bounded. |
| 80%, with 20 s at half speed: no failed step, and the backlog is gone within 75 s | **Met in two of three.** In the third the backlog went, and then came back and kept growing. |
| 75%, with a member cut off or paused for 30 s: no failed step, and the backlog is gone two minutes after its return | Met in six of six, within 2 to 29 s. |
| all workers start at once, or step in lockstep, at 80%: no failed step | Met in six of six. Two of the three starts miss the rig's stricter bar on goodput. |

Question 1 stays unanswered, since no run reached the threshold.

## What ran

The build was the **checked** one, not a release build. It had the code of cb3f69af without 777287c4, which hands a lead back to a member that is remembered as slow.
The machines were virtual, on AMD EPYC, and **their traffic goes through tunnels that use their cores**. On a saturated server our process had about a quarter of the core, and 25 to 30% was stolen time.
Most of the rest is the tunnel's and the kernel's work for packets. So the rates say little about a real network, and only the shares of the capacity are meant to carry over.
The workers' machines were 12 to 33% busy at the median, and at most 74% for five seconds. The runs took 33.6 core-hours.

Each set had three shards on disk. Its capacity is what 30 workers saved in 14 s just before the run, in thousands of rows a second for each server.
That ranged from 107 to 150, and by up to a quarter on one set, so a single goodput is uncertain by about a tenth. No run was repeated or left out.

### Overload for 90 s

Goodput, parts and pulls are shares of the capacity in the last 60 s. Goodput counts the steps that are saved on all three shards, and parts count what each shard saved.
Packets, offers and probes are for each such part. Thirty workers need 36 to 42 packets. The longest push includes the start and the end of the run.

| offered | capacity | goodput | parts | pulls | packets | offers | probes | servers busy, % | elections | longest push | most memory, and in sockets |
|---|--:|--:|--:|--:|--:|--:|--:|---|--:|--:|--:|
| 110% | 123 | 73% | 87% | 104% | 55 | 1.39 | 0.56 | 69, 95, 98 | 2 | 66 s | 325, 23 MB |
| 110% | 128 | 72% | 91% | 112% | 52 | 1.12 | 0.04 | 100, 99, 98 | 0 | 39 s | 301, 17 MB |
| 110% | 143 | 75% | 92% | 106% | 50 | 1.05 | 0.00 | 100, 97, 96 | 0 | 29 s | 299, 19 MB |
| 200% | 121 | 73% | 97% | 114% | 51 | 1.00 | 0.13 | 99, 100, 100 | 0 | 80 s | 301, 18 MB |
| 200% | 131 | 81% | 94% | 120% | 49 | 1.07 | 0.01 | 100, 98, 98 | 0 | 71 s | 303, 16 MB |
| 200% | 144 | 73% | 83% | 110% | 49 | 1.02 | 0.00 | 100, 95, 100 | 0 | 76 s | 310, 17 MB |
| 1,000% | 140 | 73% | 91% | 107% | 48 | 1.00 | 0.08 | 100, 98, 96 | 0 | 97 s | 312, 17 MB |
| 1,000% | 122 | 74% | 84% | 118% | 51 | 1.04 | 0.22 | 99, 99, 100 | 0 | 82 s | 301, 18 MB |
| 1,000% | 120 | 76% | 95% | 115% | 49 | 1.00 | 0.13 | 100, 99, 100 | 0 | 86 s | 305, 27 MB |

In the first 30 s these runs saved 75, 83, 86, 59, 65, 64, 69, 61 and 74%. The workers skip overdue steps, and those do not count as failed.

### Faults and bursts

| scenario | capacity | goodput during the fault | backlog gone after its end | longest push | elections | most memory, and in sockets |
|---|--:|--:|---|--:|--:|--:|
| 80%, half speed | 129 | 59% | in 11 s, **but 8 s and growing after 85 s** | 30 s | 2 | 274, 21 MB |
| | 110 | 56% | in 13 s | 7.0 s | 1 | 267, 13 MB |
| | 130 | 49% | in 25 s | 8.9 s | 0 | 281, 16 MB |
| 75%, cut off | 123 | 73% | in 2 s | 1.9 s | 3 | 520, 13 MB |
| | 129 | 72% | in 29 s | 4.6 s | 2 | 521, 15 MB |
| | 138 | 72% | in 13 s | 5.6 s | 2 | 516, 17 MB |
| 75%, paused | 134 | 70% | in 22 s | 8.0 s | 3 | 526, 50 MB |
| | 131 | 73% | in 6 s | 2.6 s | 2 | 477, 52 MB |
| | 118 | 72% | in 5 s | 4.1 s | 2 | 471, 46 MB |

A busy loop on each server stands for half speed. Each absent member needed copies of its shards, and all replicas served again 10 to 25 s after its return.
One election replaces that member, and one gives its lead back. The two third elections were relief's. While it was away, the longest push of each run took 1.3 to 4.2 s.

| scenario | capacity | goodput | longest push | elections | most memory, and in sockets |
|---|--:|---|--:|--:|--:|
| 80%, all start at once | 142 | 26%, then 79% | 13 s | 0 | 303, 19 MB |
| | 124 | 32%, then **72%** | 14 s | 0 | 289, 25 MB |
| | 123 | 36%, then **40%** | 19 s | 0 | 286, 14 MB |
| 80%, lockstep | 124 | 79% in the first period | 24 s | 1 | 316, 20 MB |
| | 129 | 84% | 17 s | 0 | 318, 25 MB |
| | 121 | 82% | 20 s | 0 | 345, 29 MB |

A start's two figures are for about 11 s each, and the rig asks for 72% in the second, which the middle run missed by a fraction. In the first, 9,000 connections are made, and each saved part costs 6.6 to 8.2 probes.
All first steps were saved after 34, 32 and 36 s, where the capacity would allow 20, 22 and 23. The backlog was gone after 70, 49 and 53 s.

## A third question, written after two rounds and before its own

In 90 s of overload the three shards together save nearly as many parts as with 30 workers, but one falls behind, and a step counts only once all its parts are saved.
The quicker shards can run ahead only until the workers' windows are full. Does the goodput reach 90% after that? Runs of 330 s tell, with the capacity measured before and after.

It reached 87 to 111%. These runs explain the short ones, and do not replace them. The shares are of the capacity before the run, and all costs are those of the last 220 s.

| offered | capacity before, after | first 110 s | last 220 s | parts | pulls | packets | offers | probes | servers busy, % | elections | longest push | most memory, and in sockets |
|---|--:|--:|--:|--:|--:|--:|--:|--:|---|--:|--:|--:|
| 110% | 107, 122 | 93% | 96% | 100% | 111% | 52 | 1.15 | 0.52 | 81, 96, 95 | **5** | 80 s | 315, 24 MB |
| 110% | 126, 126 | 92% | 92% | 100% | 108% | 48 | 0.99 | 0.04 | 99, 97, 98 | 0 | 63 s | 320, 20 MB |
| 110% | 113, 131 | 94% | 111% | 111% | 118% | 50 | 1.01 | 0.20 | 97, 97, 97 | **1** | 43 s | 356, 20 MB |
| 200% | 118, 115 | 79% | 111% | 108% | 110% | 48 | 1.02 | 0.12 | 99, 98, 99 | 0 | 92 s | 309, 19 MB |
| 200% | 129, 117 | 60% | **89%** | 88% | 90% | 48 | 1.01 | 0.02 | 100, 99, 99 | 0 | 112 s | 311, 17 MB |
| 200% | 121, 119 | 64% | 97% | 97% | 96% | 46 | 1.00 | 0.04 | 98, 97, 99 | 0 | 109 s | 296, 20 MB |
| 1,000% | 150, 144 | 66% | 90% | 90% | 91% | 47 | 1.01 | 0.10 | 99, 96, 97 | 0 | 114 s | 322, 18 MB |
| 1,000% | 129, 118 | 64% | **87%** | 84% | 88% | 49 | 1.11 | 0.41 | 94, 78, 98 | **3** | 162 s | 315, 26 MB |

The first and third runs were measured against low capacities, so they were in truth offered less than 110%. Against the later ones they saved 84 and 95%.
The fourth run's 111% also shows how uncertain a capacity of 14 s is.

## Likely causes of the misses

These are read from the samples and the logs. None was proved by a change.

1. **Work goes into steps that are not finished.** In the short runs the servers answered pulls at 104 to 120% of the capacity and saved parts at 83 to 97%, while whole steps came to 72 to 81%.
   In one run the three leaders saved 95, 142 and 144 parts a second. A node grants whole steps only among the shards that it leads, and nothing ties the lines of three leaders together.
   At 200% and more the windows were full after about 100 s, and the three shares then agreed. At 110% the backlog grows so slowly that this takes about five minutes.
   We had expected the cost of a part to be the cause. A part still takes a third more packets than with 30 workers, but the servers also handle more packets a second.
2. **Relief moves a lead where that does harm.** With three shards on three nodes, any move gives one node two. Every election in a run without an absent member came with a line of relief in the logs, and no leader was voted out in those windows.
   In the dip that missed, the backlog was gone when relief took the first node's lead, and 18 s later it passed one on again. The third node then led two shards at 100% busy, while the others were 61 to 71% busy.
   The set saved about 85 of 111 steps a second. The catalog even cut the third node's share to 57%, and the first node was due its lead again only after 71 s.
   The same set carried 92% for 330 s with even leads. A busy share seems a poor guide here: a node that led nothing and served almost no pulls was still about 60% busy.
   The first run at 110% began with leads of 0, 1 and 2 shards for the same reason, since relief had acted before the measured time began.
   A rule to try is that no lead moves unless the heir could carry the set's whole pace with it, and that a lead returns as soon as its heir is behind.
3. **A start is spent on connections, first pulls and probes,** and the shards then drift apart as in the first cause. In the worst run one leader saved 46 parts a second while another saved 145.

Socket memory was no cause. It stayed under 30 MB, except on a paused node's set, where it reached 52 MB. Linux's threshold on these servers is 253 MB.

One warning misleads. An overloaded leader logs "its pushes wait for a majority to confirm them" for over a minute, while its log advances by about a hundred entries a second. The pushes seem only to wait in line.

## An earlier run, before pulls were admitted

That was 8d346414 on one set, for 1.6 core-hours. Half of the workers started at once, at 80%.

| Linux's threshold for socket memory | failed steps | most in sockets | saved in the first 20 s, and the next 40 |
|---|--:|--:|--:|
| as it is | 0 | 92 MB | 30%, 70% |
| raised thirteenfold | 0 | 113 MB | 49%, 67% |

The threshold was never reached, so the two runs could not tell a cause from a symptom. In both, the backlog was still 11 to 14 s after a minute.

Thirty workers got 130,000 rows a second from each server, at 38 packets a part. When 3,000 were offered 90% of that, they saved 79% and then 66%, at 63 packets a part, with two elections.
The sets above were not run at 90%, and they were other machines, so the two builds were not compared directly.
