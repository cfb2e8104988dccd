# 2550: What tips a replica set over

**Problem.** [2220](2220-between-machines-again.md) blamed the limit among 153 servers on sets of three slow machines. The same machines' other runs say otherwise.
Of the worst set, only one was slow; the other two were 35 and 54% busy at half the load, where the median was 45%. Their stolen time had come with the overload.
That set's logs show a shard that saved 59 pushes a second when left alone, where 45 were due. It saved 20 while its leader rested for a straggler, and its neighbour went through 19 terms.
The set's machines also handled about twice the packets for each byte.

**On one machine** a tunnel that spends 100 µs on each packet stood in for the virtual network. With 600 workers its queue overflowed and nothing was saved, but the machine was too busy with other work to trust that.

**The question for a cluster.** With 900 workers and more load than a set carries, what does each of these cost it: votes against slow leaders, rests for stragglers, and the workers' probes?
One set takes three servers, two machines for workers and an observer. Sets differ by a factor of two, so eight run all variants, in different orders. That is 48 machines.

## Hedges, which nobody had asked about

In the first 16 runs, 100 to 970 steps failed whatever the variant, and **81 to 146 copies were sent for each 100 pulls**. Workers' machines were either a third busy or saturated.
A new client may send 32 copies before it has earned any. That is five whole pulls of three parts to every replica, and 900 clients spent it at once.
Now that allowance shrinks with the crowd, as the other impatiences [already did](../decisions/0105-crowds.md). Room to go round a silent node with one whole pull stays.

The 20% among 153 servers had another cause. A first pull of 36 MB was judged late by the size of one answer, after 30 ms, and so was sent twice. A run had about six pulls.
The first guess now goes by the whole call. **Among 153, hedges fell from 19 to 0.4%** at the same load, on other machines.

The sets then got four machines for their workers, which left six sets. Each was offered 55 thousand rows a second a server, for 40 s, by a less optimized build.
These are [median acknowledgements](../../benchmarks/results/fleet/3b/sets.txt) in ms. The first line ran first on all, and the others in turn.

| variant | set 0 | 1 | 2 | 3 | 4 | 5 | hedged |
|---|--:|--:|--:|--:|--:|--:|---|
| before | 18,574 | 1,232 | 474 | 25,315 | 46 | 13,347 | 7 to 77% |
| both changes to hedges | 4,555 | 73 | 472 | 14,401 | 45 | 707 | 8 to 24% |
| and the two rules below | 67 | 46 | 113 | 18,259 | 47 | 10,259 | 5 to 25% |
| or else no votes and no rests at all | 46 | 1,917 | 4,846 | 101 | 46 | 49 | 7 to 22% |

## Saturation

- A node also counts as saturated when its cores are, if it uses a tenth of them itself. Without that condition, idle nodes on a busy shared machine would keep a leader with a slow disk.
- A leader does not rest for a saturated follower. The rest is meant for one that the leader's link starves. The price is that such a follower stays behind until the load falls.

**These two show no gain by themselves:** three sets were better, and two worse. Among 153 servers at 42 thousand, rests fell from 80 to none, and all changes together saved 43 thousand where 21 had been, on other machines.
They were kept for that, and for the 8% that [2220](2220-between-machines-again.md) measured without rests.

**Guessed wrong.** That the first rule would end the votes. Among 153 there were still 20 to 30 a minute, since a leader is judged by its delay while both followers are under 80%.
An election there costs about 300 pushes, which are sent whole to the old leader by workers who have yet to hear of it. A patience that grows with the crowd is the next thing to try.
Four times rarer probes were tried only in the first runs, where the hedges drowned everything.
