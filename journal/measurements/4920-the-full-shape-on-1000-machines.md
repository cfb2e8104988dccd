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

## The answers

**No run broke a promise, and the replicas were identical after each. No step failed, where 43% did last time.** The targets for speed are missed. Each figure is one run on unequal virtual machines, and none was repeated or left out.
It took 946 core-hours. [The results](../../benchmarks/results/fleet/README.md#the-seventh-series) are in `1000b`, and [4921](4921-where-the-time-goes-at-full-size.md) shows where the time went.

The 22 machines showed that two more processes carry the tunnel, which would have counted as the disk and as other programs.
**The run on 256 machines was left out,** because the fix for the zone came too late for both. So 1,000 machines ran although 256 had not met every line.

The build was cd35156a. The reference ran on ec1c8083, which lacks that fix, and the newer program was copied to the machines during its first two minutes.
It was **69.4 thousand rows a second,** as the median of 42 groups from 47 to 83. That is 30% more than on the last two clusters, so each load below is that much higher too.

| on 513 servers, with 3,000 workers | result | |
|---|---|---|
| 75% of the reference holds, and the goal is 85% | Of 52.1 thousand, 31.5 were saved, and 82 steps were skipped. At 60%, 33.9 of 41.7 were saved, and none was skipped. | **missed** |
| all workers start at once, and no step fails | None failed. But 531 of 7,530 were skipped, and the last worker's first step was saved after 177 s. | met, by its letter |
| a pause of 10 s and a destroyed server, at half the reference | All 34.7 thousand were saved, with no failed or skipped step and a p99 wait of 0.9 s. But acknowledgements took 22 s at the median, from before the fault until the end. It was healthy 205 s after the loss, which was after the window. | **missed** for its backlog |
| a zone is cut off for two minutes, at half the reference | No step failed, but 113 were skipped, and 23.3 of 34.7 thousand were saved. It was healthy 204 s after the return. The window ended 147 s after it, for lack of time, and the backlog was then still growing. | **missed** |
| twice the capacity: 85% is saved | No rate had held, so the run at 60% took its place. | **not run** |
| the promises | Kept in every run. | met |

Socket memory stayed under 50 MB on every server. Servers sent 1.5 million zero-window probes in the start, and at most 33,000 in a steady run. Each run's file has the kinds of messages. No machine vanished.

## The causes

1. **A server among 513 pays more than one among 12.** At 52 thousand the median server was 85% busy and applied 49, and 158 sets of 171 were over a second behind. Half of its time went to the network, and its host took 17%.
   A host took 3% while the servers were 65% busy, and 25% when they were full. On 256 machines, 40 thousand had held with 3,000 workers, at 69% busy. Here 42 took 80%.
2. **The worst sets set the pace, and are relieved late.** At 42 thousand, 155 sets stayed under 5 s behind, and five were 14 to 41 s behind. Their shards began to move after about 150 s, where the aim is a minute.
   At 52 thousand none moved.
3. **Relief makes new worst sets.** Twelve sets had four shards after that run, and 17 after the next. At 35 thousand only two sets were far behind: one of those, by 12 s, and one that had been among the worst in every run, by 17 s.
   So the runs with faults began from an uneven cluster, and we do not know what a fresh one would have done.
4. **Every run begins with a surge.** Its workers connect and pull twice, which fills the servers for about 40 s. The worst sets did not work that off within the window.
5. **The zone's return now hurts few sets, but one is enough.** In its first 150 s, at most seven of the 341 other servers were over 5 s behind at a time. The worst set was 37 s behind on average, and the next 18 s. Both had four shards.
   The worst also holds the catalog, and had taken one of the destroyed server's shards, as in [the first run](2551-the-largest-run.md). So the catalog's set should take no further shard, which was not tried.
   [The pacing](../decisions/4900-a-replay-gets-the-spare-time.md) was not compared with its absence here.

**Not explained.** Several readings of `status` called shards unavailable during the outage and after the return, and one said that 170 refused pushes, though no step failed. For 30 s after the cut, few steps were saved.
The outage itself reached the machines unevenly, over up to half a minute.

We had guessed that 75% would hold, since it had on 153 servers. But that was 75% of a lower reference, and the rate that a large cluster holds did not rise with it.
