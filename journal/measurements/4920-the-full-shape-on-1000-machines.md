# 4920: The full shape on 1,000 machines, a second time

## The questions, written before any machine was borrowed

[The first run at this size](2551-the-largest-run.md) failed 43% of its steps. Since then [256 machines](4740-the-full-shape-on-256-machines.md) have met every target but the zone's return.
One machine cannot answer what is left, which depends on hundreds of unequal machines and a network with queues.

1. **256 machines,** 153 of them servers, for one run. After a zone's outage of two minutes at half the reference, is the backlog now gone within a minute?
   That miss came from the worst two sets of 51, and never showed on 12 servers. The run also tries the new measurements, before they cost four times as much.
2. **1,000 machines,** 513 of them servers, with 512 shards and 3,000 workers. No smaller cluster has the full shape, since a machine's memory holds about seven such workers.
   - Does the worst of 171 sets carry 75% of the rate of a server among 12? Does no step fail when all workers start at once, through a pause and a destroyed server, and through a zone's outage? Is 85% of the capacity saved at twice the load? Are the promises kept?
   - Where does the time go? How far are the steady job and its start from the least that these machines need, how long is each phase's tail, what do the machines do until then, and why are the last ones last?

The second runs even if the first misses, because the last question stands by itself. It does not run if a promise is broken.

The fix for the zone was late, so **22 machines** come first, for five minutes: do the floor and the split of CPU time work where a tunnel carries the network? One machine has no such tunnel.
