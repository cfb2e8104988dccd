# 4740: The targets of the full shape, on 256 machines

## The questions, written before any machine was borrowed

[The one run on 1,000 machines](2551-the-largest-run.md) failed 43% of its steps. Since then [one set holds on real machines](4620-overload-on-real-machines.md).
What is left depends on many unequal machines and a network with queues, which one machine does not have.

1. **22 machines,** 12 of them servers. Do the scripts work outside their rehearsal, and what rate does a server hold among 12?
   What does a part cost when it shares its packets with others? The sizing formula says 185 µs, and loopback says 30.
2. **64 machines.** At half the floor's capacity, is the p99 wait of `interactive` within 50 ms, or 1.5 times the floor's, in three runs of three? Is it worse than that of 0.4.0?
   The tail is that of the slowest of 13 sets, so a smaller cluster would flatter it.
3. **256 machines,** 153 of them servers. Does the worst of 51 sets carry 75% of the rate among 12? Does no step fail when all workers start at once,
   when a server pauses and another is destroyed, and when a zone is cut off for two minutes? Is 85% of the capacity saved at twice the load?
   `brief` shrinks to 896 workers there, so what do 3,000 do? This is the smallest size at which the old build's slowest sets fell behind.
   It runs twice: once to find causes, and once on the build that has their fixes.

## The answers

No run broke a promise, and the replicas were identical after each. It took 362 core-hours. Each figure is one run, and none was repeated or left out.
The machines were virtual, with one core that also carries their network's tunnel, and speeds differed by up to a factor of two.

### 22 machines

The scripts worked. A server of 0a8cc79f held 85 thousand rows a second, which was the highest rate tried, so the search now begins higher. The start and both faults met their targets.
Overload saved 83%, which misses, but it ran after the loss, on 11 servers. So it now runs before the faults. [4742](4742-parts-and-messages-apart.md) has the costs.

### 64 machines: missed by both builds

The floor's capacity was 28 workers, so 14 ran. The floor's own p99 wait with 14 was 100 ms over 30 s, though it had been 26 and 39 ms with 12 and 16 just before.

| build | p99 wait, ms | the median worker's | steps skipped | a server's µs for a row |
|---|---|---|---|---|
| 0.4.0 | 232, endless, 10,259 | 39, 43, 50 | 0, 109, 82 | 4.9, 5.0, 5.0 |
| 414ffc02 | 2,429, endless, 10,248 | 44, 54, 44 | 5, 94, 82 | 5.0, 5.1, 5.1 |

The same workers' machine had the worst tail in all six runs. It was 50 to 64% busy, twice the median. A step has only 50 ms to pull and push in, so that worker fell seconds behind.
Without it, the worst worker had 121 to 301 ms, so the target would still be missed. The new build is no better here, and its median worker was slower in two pairs of three.

### 256 machines

The first cluster ran 8692a5e5 with drafts of ded7c846 and cd783e37. The second ran bed2ec9d with 115d819f **and [a patch](../decisions/4741-rests-when-a-zone-returns.md) that is not merged.**
Loads are shares of the reference, with 896 workers unless stated. Times are at the 99th percentile.

| target | first cluster | second cluster |
|---|---|---|
| the reference, as the median of 11 groups | 54.6 thousand (51 to 61) | 53.1 thousand (47 to 62; in one group no rate held) |
| 75% holds | Met. Acknowledgements took 1.0 s. | Met, with 1.7 s. |
| 85% holds, which is the goal | **Missed.** The backlog grew in the last 15 s. | Met, barely: 16 s, with a backlog that shrank from 9 s to 2. |
| 75% with 3,000 workers | Met, but with 69 s. | Met, with 4.3 s. |
| all workers start at once | Met. Steps waited 30 s. | Met, with 21 s. |
| the same with 3,000 workers | **Missed: 2,315 steps failed.** | Met, but 381 were skipped, and the backlog was 96 s after 140 s. |
| a pause of 10 s, and a destroyed server | Met. Healthy after 107 s, with at most 0.5 s of backlog. | Met. Healthy after 107 s, with at most 2.3 s. |
| a zone is cut off for two minutes | **Missed.** No step failed, but pushes took 44 s after its return, and it was healthy only after the window. | **Missed, even with the patch.** No step failed, but pushes took 30 s, and it was healthy only after the window. |
| twice the capacity: 85% is saved | Met: 98% of the rate of 85%. | Met, with no margin: 85.1%. |

The first cluster's `verdicts.txt` says that 85% held. Its saved steps included the warm-up's backlog, which hid the later growth. The script now also asks for 97% in the second half of the window, and that run fails it.
That backlog is also why a run saves more than it offers. The capacity is only the highest rate that was tried, so the true one may be higher, and the share in overload lower.

## What the first cluster showed

1. **Leads stayed uneven.** There were 19 to 54 elections in a run without faults, and sets began the next run with leads of 2, 1 and 0. One such set saved 91 to 130 parts a second, and with even leads 162 to 210.
   A shard then moved to a set whose busiest member was already behind. [4720](../decisions/4720-leads-move-only-for-a-backlog.md) changed the rules, and the second cluster had 2 to 17 elections in those runs.
2. **Starting workers took their own lateness for the servers'.** With 3,000, each workers' machine had 29, and was 100% busy for 40 s, with 90 MB unread in its sockets. The servers were 70% busy.
   So 2,269 first pulls ran into their timeout of 30 s, after 594,000 hedges in the run. Since 04fa1ee6 a pull that makes progress goes on, and the second cluster had 72,000 hedges and no failure.
3. **Leaders rested for the returning zone.** [4741](../decisions/4741-rests-when-a-zone-returns.md) has that, and a second cause.

## What is left

- **A start of 3,000 is slow.** The workers' machines were still full for 55 s, and one had only 290 MiB left. Servers sent 1.2 million zero-window probes. The worst set had a node that served no pulls and still applied too slowly, and its backlog reached 83 s.
  Among 1,000 machines each has six workers, with 70% of these connections and bytes.
- **Overload has no margin.** Servers applied parts at about 130% of the capacity, but a step waits for the slowest set. We do not know whether the fall from 98% is the machines or the build.
- **Each part is offered first,** since a period of 20 s outlasts a standing grant. That is an effect of the slow motion.
- Socket memory stayed under 120 MB on every server, and outside the starts under 20 MB.

## Before 1,000 machines

256 machines do not meet every line yet, so fix both causes of the zone's slow return first. The runs with 3,000 workers have the periods of the full shape, so its six commands should take about 31 minutes, the reference 5 more, and starting the machines 11.
Two clusters' references differed by 3%, so `--reference 54000` could save those 5, at the price of a reference from other machines.
