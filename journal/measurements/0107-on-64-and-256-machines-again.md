# 0107: On 64 and 256 machines again

**The question.** [The first pass](0082-on-64-and-256-machines.md) left one bottleneck at each size. [These runs](../../benchmarks/results/fleet/README.md#the-second-series), of `23497f0`, followed them.
512 machines were asked for once, and refused.

**256: the worker's packets are mended, and were not enough.** An entry node now acknowledges a set's pushes together, so a worker's machine handles about 5,000 packets a second, as the floor's does.
The floor's median wait there is 21 ms, and ours 37 to 42. The difference is about our client's own 14 ms a step. A step has 50 ms to spare, so a machine that is a third slower than the median falls behind for good.
[Letting the pull go first](../decisions/0106-pushes-do-not-wait-for-pulls.md) did not help. Nor did hedging at two deviations with a budget of 12%, in one run.

**64: whole replica sets are slow.** Neighbouring machines were slow together, at half the speed of others, and placement puts neighbours into one set. No choice of leader or entry node helps there.
A server's process takes 18% of its core with 20 workers, and the floor's 5%; the tunnel takes the rest in both. Relaying the pushes made it worse, in one run. What could help is shares by speed, as there are by memory.

**3,000 workers** went from no period that worked well to 15 s ([105](../decisions/0105-crowds.md)). At 10 s the copy on 64 machines held, and the real thing did not: in the first steps each node meets 3,000 clients,
and a set of slow machines fell behind then. It recovered only after the load had ended. An overloaded set still spends several packets on a part, where a healthy one spends one on ten.

**Found by these runs.** A server with nine busy loops beside it kept its shard for ten seconds. The benchmark on one machine showed the same, and [096](0096-slow-nodes-measured.md#the-cause) has the cause.

**Guessed wrong.** That the worker's packets were the limit on 256, and that probes were the storm.

**Not explained.** A worker's process took 9 to 10.5 ms a step on 64 machines, where it took 7 in the first pass. The code of before this work took as long on such machines, so it is either the machines, or an earlier change.
