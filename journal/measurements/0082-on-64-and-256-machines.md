# 0082: On 64 and 256 machines, beside the floor

**The question.** How much of the floor's load does the redesign hold on separate machines? [The runs](../../benchmarks/results/fleet/README.md) are
of `88ae5f8`. This is a first pass: each size showed a bottleneck, and neither of the two on 256 is mended.

## What broke at each size

**64: the servers' packets, which the link mended.** With 16 workers, the median server went from 6,000 packets a second to 2,500, and the p99 wait from
688 ms to 52 on the same machines. What is left is the busiest server, at 90% with 23 workers. Every step needs it, or its replica set.

**256: the workers' packets.** Servers are 30 to 68% busy, and their packets no longer grow with the cluster. But a worker's machine handles 6,400 a second, 12 for each replica set in each step.
The slowest machines then need more than the 50 ms that a step has to spare, and never catch up. Prefetch hides it: the p99 wait at 7.5 million rows a second falls from 4.7 s to 114 ms.
The next thing to try is one answer for all of a set's parts, and an acknowledgement that rides on the next pull's answer.

**3,000 workers: the budget is each client's own.** [The retry budget](../decisions/0067-retry-budget.md) leaves a client that gets no answer three probes a second. A node that falls behind
then gets up to 9,000, which is more than these machines can receive, so it stays behind until the clients give up. That is inferred from the count of packets, 14,000 a second.
On a connection that stands, a second probe tells nothing new, so the trickle should keep slowing down. That changes how soon every failover story sees a node return, so it was not done in passing.

## Wrong guesses

- **"Most of a server's time goes to zeroing pages."** The profile had been taken while the table was being filled.
- **"The entry node or grants made waits worse."** An early build with only the link (`778fc5d`) had waited 48 ms with 24 workers, and the full one waited 66 to 217 with 23.
  Run again on the same machines, the early build waited 66, 726 and 1,179 ms. The machines had become slower: the floor's median went from 11 ms to 14.
- **"`init` is broken on 159 nodes."** The script had started new nodes while old ones still ran, and they rightly joined the old cluster.

## Not done

More than 256 machines were not asked for, since 256 already miss. The 30 minutes of random faults, Ray across machines, and the faults on 64 are not repeated on this design.
