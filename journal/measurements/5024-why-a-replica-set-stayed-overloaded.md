# 5024: Why a replica set stayed overloaded, and what cured it

This study was made on release 0.4.0 (41a38813), which is what "today" means below, and added to the journal later. It led to [4340](../decisions/4340-a-late-request-costs-the-same.md), [4500](../decisions/4500-grants-for-a-node.md), [4520](../decisions/4520-admission-of-pulls.md), [4540](../decisions/4540-the-slowest-machine.md) and [4602](../decisions/4602-a-tree-to-the-catalog.md).
Those entries quote its main figures. This one has all of them, and the variants that lost. [5029](../reviews/5029-how-other-systems-handle-overload.md) has what other systems do.

## In short

- **One set under 3,000 workers collapses, on one machine.** At 80% load, 20 s at half speed leave it at 40% of its capacity for the rest of the run. At 75%, so does a member's return, down to 9%. Thirty workers did not collapse it at up to ten times its capacity.
- **The main cause is not probes.** The backlog lies in the sockets as whole pushes. Two small rules keep it at the workers: credit expires, and a saturated node lets no grant lapse. They raise 41% to 91%. Ending probes gives 96 to 98%.
- **Not cured:** a member at half speed, elections under overload, and pulls in a tenfold burst. A member's return at 75% no longer collapses the set, but leaves a backlog of 4 to 8 s after 85 s.
- **No placement is shown to reach 85%** of the summed capacity, because the machines' speeds drift.

All of that is from one machine. [The last section](#the-check-on-separate-machines) has a later check on several. Every run whose load started kept the promises.

## The rig

The rig, which became `benchmarks/crowd/rig.py`, runs real nodes and `embedps bench`, with 926 rows in a part. A run needs root, one core, 3 to 11 GB and two minutes. [The patch](../patches/5024-switches.patch) applies to 41a38813, and `--x` sets its switches.

Each server has a network namespace and a virtual core, in place of a cgroup. A preloaded library makes it sleep 150 µs for each packet on its interface and 4.4 ns for each byte, which includes the fleet's slower process.

| | `1000a/r35` | the rig |
|---|--:|--:|
| busy, at 35 to 36 thousand rows a second | 62% | 65% |
| packets and MB for a saved part | 54, 1.49 | 51, 1.47 |
| packets for each MB in a set that has tipped | 67 to 109 | 71 to 87 |

*Capacity* is the 60 thousand rows a second a server that 30 workers get. *Goodput* is the steps saved on all shards, in percent of that. *Backlog* is in seconds of capacity.

Its limits:

- The network has no queue and no loss, files are in memory, and the catalog shares the set.
- Workers do not prefetch, to save memory. They start connected, with a calm shard's credit.
- One set is not quite the full size, because a client's retry budget and usual latency come from all sets. The switch `wide` imitates the other 170, with a guessed latency. Without it the collapse is deeper (9%, one run).

## What happens today

Each figure is one run. *Cure* is `credit_ms=1000,patient,no_probe,no_resend,news=2000,calm_hedge,no_doubt,no_vote,stay,window=1,spare_catch_up`. Steady loads count the last two thirds of 45 to 90 s.

| goodput | 30 workers | 3,000 today | 3,000 with the cure |
|---|--:|--:|--:|
| offered 90% | | 90, 90 | 90, 90 |
| 110% | 99 | 39, 36, 37 | 90, 89 |
| 200% | 100 | 6, 7 | 91, 91 |
| 1000% | 101 | 1, 18 (ended early, for memory) | 105, 74 |
| 80%, after 20 s at half speed | 86 | 41, 43, 40 | 96, 96 |
| and its backlog | none | grows from 14 to 36 s | gone in 55, 57 s |
| 70%, one member at half speed | 70 | 51, 47 | 60, 63 |
| 60%, one member paused for 20 s | 60 | 51, 51 | 60, 60 |
| 60%, one member cut off for 30 s | | 54, 54, 54 | 60, 60 |
| the worst 10 s after its return | | 18, 17, 17 | 36, 41 |
| 75%, one member cut off for 30 s | | 68, 68 | 75, 75 |
| the 85 s after its return | | 9, 8 | 70, 66 |

Half speed for all stands for a surge. An unpatched program gave 43% after it. At 60% load, today's code holds, and recovers from that in 24 s, and from a member's return in 71 s (one run each). Thirty workers skip the steps that 3,000 queue.

| for each saved part | calm, 90% | today, after half speed | today, 200% | cure, after half speed |
|---|--:|--:|--:|--:|
| packets | 47 | 135 | 561 | 51 |
| whole pushes sent | 1.0 | 1.6 | 3.2 | 1.0 |
| offers | 0 | 0.02 | 7.3 | 0.8 |
| `OfferAgain` | 0 | 0 | 5.8 | 0 |
| probes | 0 | 8.1 | 49 | 0 |
| hedges | 0 | 0.8 | 19 | 0 |
| the kernel's zero-window probes | | 14.7 | | 0 |

## Why

Three loops hide each other.

1. **Stale credit.** A standing grant is sized for the few sessions that pushed in the last 400 ms (`crates/replica/src/grants/inbox.rs`). All 3,000 keep theirs for a whole period. So when the set slows down, each sends 244 KB unasked. Thousands of parts then lie unread, each drawing zero-window probes and pulses. The node pays for waiting, and more the longer it lasts.
2. **Grants lapse because the node is late.** After 500 ms the leader takes its own unread input for dead workers. It grants more, and sends `OfferAgain` to the whole line. With loop 1 removed, that is 8 such messages and 10 offers for each saved part.
3. **Probes** cost about five more points. With loops 1 and 2 gone they cause no collapse.

| switches | goodput after half speed |
|---|--:|
| none | 41, 43, 40 |
| `credit_ms` alone | 41 |
| `patient` and `no_doubt` alone | 40 |
| `no_probe`, `no_resend` and `news` alone | 52 |
| `calm_hedge` alone | 42 |
| `no_vote` and `no_rest` alone | 39 |
| **`credit_ms` and `patient`** | **91, 92** |
| those, with `no_probe`, `no_resend`, `news` and `no_doubt` | 96 |
| and `calm_hedge` | 97 |
| that line without `no_doubt` | 97 |
| or without `patient` | 92 |
| or without `credit_ms` | 48 |
| **steps 1 to 3 below, and nothing else** | **98** |

Earlier runs agreed, except for 62 without `patient`, after an election.

The fleet fits this. Its two failed sets were only 47 to 61% busy in the next run, where the median was 52%. So they had tipped, and were not slow. The same cause is likely, but unproved.

## The design to build

The rule that a request costs the same however late it is holds. But it must include the kernel's packets, and the node's own timers. In order of value:

1. **Credit expires** after a second without an answer (`credit_ms`). A calm set then needs 3 more packets a part.
2. **A grant's clock nearly stops while the node is saturated** (`patient`). With these two, 541 of the simulator's 542 stories pass; the other, an open bug, was not run.
3. **No probes and no timed resends on a live connection. A new leader tells its clients once,** at 2,000 a second (`no_probe`, `no_resend`, `news`). Today, pushes wait 3 s on average during an outage, and with this 0.2 s. Without `news` a paused leader stops its shard (goodput 1%), so they go together. The simulator lacks `news`, and the relay round a broken link was not tried.
4. **Overload blocks the worker.** Today's limit is soft: `push` gives in after its timeout, so workers keep pulling ahead. At 200%, a hard window of one step (`window=1`) gave 91, and the present window 66 and 67. Apply it only while the leader has a line.
5. **Leaders stay while the set is saturated.** Each election moves 3,000 offers. At 1000%, two runs without one saved 96% of capacity in parts, and four with 3 to 7 saved 70 to 88%. `no_vote` and `stay` did not end all of them. `no_vote` also fails 8 of the 19 stories in `slow_leaders.rs`, so it needs a patience that grows with the crowd.

Do not send "I am alive" to waiting clients. A pulse every 3 s to 3,000 would take 30% of a core, by calculation.

| mechanism | fate |
|---|---|
| probes of late pushes, `Delivery`, `Flight::is_lost`, `backpressure.rs`, `Answer::Backlog` | delete; they were off in the cure |
| `pace.rs` | replace with the hard window |
| `crowd.rs`, `budget.rs` | keep only for reconnections and hedges |
| `OfferAgain` | keep, but ask only the next few in line (not built). Without it the story of frozen workers fails |
| hedges, offers, `backoff.rs`, stragglers, detours | keep |

### What did not work

- **Declining hedges at a saturated node** (`calm_hedge`) gained one point. Once the queue is at the workers, pulls take 30 ms, and nobody hedges. Leave it out.
- **Catching up only with spare time** (`spare_catch_up`) showed no clear gain. At 60%, the worst 10 s were 32 to 41 with it and 34 without, and the member served after 35 s in place of 15. At 75% it had not caught up after 85 s. Without it, steps 1 to 3 gave 67 there, with 25 in the worst 10 s, and the member served after 25 s.
- **A member at half speed** still costs 7 to 10 points at 70%. The partner with two leads is full, while the other is 76% busy. Workers that pull once a minute cannot learn where to pull, so the nodes should tell them.
- **At 1000%,** about 2,350 steps failed in each run, at bench's timeout of 10 s for a pull. Nothing admits pulls.
- **Twelve shards in a set** in place of three gave 59 and 64 at 110%, where three gave 90. The likely cause is that offers and grants are by shard.

## Unequal sets

Four sets ran under 40 workers, one at half speed. Four equal ones gave 93% of their nominal sum. The slow set's pace would give 57%. One run each:

| | share of the sum | the catalog |
|---|--:|---|
| today, 12 shards | 39% | moved one shard, after 210 s |
| steps 1 to 3, `no_doubt` and `calm_hedge` | 53%, then 73% | moved one after 35 s |
| the same, 48 shards | 41%, then 76% | left the slow set 6 |

Only `placement/relief.rs` looks at speed. `heat.rs` sees only a shard's load, and `balance.rs` and `children.rs` go by weights and sizes. Relief moves the first of three shards after 70 samples, which is 350 s among 513 nodes. For 60 of them a node must be over 90% busy. The nodes of the fleet's failed sets showed 65 to 88%.

[`fleet_sets.py`](../patches/5024-sets-of-a-fleet.patch) **estimates** 171 sets from the machines of `1000a`. Each range is with and without stolen time. The last column plans by the next run's speeds, ten minutes later, which correlate only 0.62 to 0.69.

| share of the machines' sum | speeds known | speeds ten minutes off |
|---|--:|--:|
| even shards, leads and pulls | 43 to 65% | the same |
| even shards, best leads and pulls | 74 to 81% | the same |
| and moving whole shards, of 512 | 85 to 88% | 69 to 70% |
| or of 1,024 | 92% | 73 to 79% |
| or ranges by measured load | 100% | 72 to 78% |
| or regrouping by speed alone | 51 to 68% | 65 to 69% |

Today lies between the first two lines. The later ones assume the best leads and pulls.

**Recommendation.** Balance leads and pulls within each set first, since that needs no copy. Then move whole shards, in one step, off the sets that stay behind. That is the simplest that reaches 85%, but only while speeds hold. Do not build ranges or regrouping: stale speeds take their gain away.

## Fixed costs

These are 300 idle nodes, for 40 s, one run each.

| packets a second | median node | seeds | catalog's leader |
|---|--:|--:|--:|
| today, two minutes after `init` | 101 | 859 to 901 | 889 |
| pulses ten times rarer, soon after `init` | 86 | 340 to 379 | 318 |

An idle node uses 1.3% of a real core, and those four 4%. Among 513 they would spend about 21% of a slow core more on packets. Two thirds of that is pulses on two connections from each node. Close those connections when idle. Do not just stretch all pulses: clients then hung up on waiting pushes, and goodput fell to 1%.

## Before 1,000 machines

First make the rig pass `dip --load 0.8`, as steps 1 to 3 do, and the `cut` of its usage text at `--load 0.75`, as nothing yet does. Keep the default grace period, since a zone's rebuild was not tested here. Record the kinds of messages and `TCPWinProbe`.

## The check on separate machines

### The question, written before any machine was borrowed

The rig's network has no queue and no loss, and its costs are a model. On real one-core machines, does one set tip over after a short slowdown,
with the same signs, and does the patch keep it up? The smallest cluster is three servers and one workers' machine. Sets differ, so two such groups ran both variants, in opposite orders.

### The answer

**The collapse is real, and the patch cures it where it showed. But a burst of pulls is a second way down, which the patch does not touch.**

Servers had one core and 4 GiB, and each group's 3,000 workers shared one machine of eight cores. Parts had 926 rows. From second 65 to 85, two busy loops shared each server's core.
Both variants are one build of the patch. *Cure* is `credit_ms=1000,patient,no_probe,no_resend,news=2000`, and at 170% also `window=1`.

Percentages are of what 30 workers got in a short run: 417 and 400 thousand rows a second. That is over twice the speed of the largest run's machines, and below these sets' true capacity,
since they saved up to 147% for ten seconds. Each line is one run. All of it took 12 core-hours.

| offered | group | variant | saved in seconds 25 to 55 | in 85 to 155 | failed steps | `OfferAgain` | zero-window probes | most socket memory, pages |
|---|---|---|--:|--:|--:|--:|--:|--:|
| 110% | A | today | 52% | **51%** | **824** | 144,816 | 15,813 | 64,120 |
| | | cure | 63% | 92% | 0 | 8,806 | 78 | 3,465 |
| | B | today | 64% | 88% | 0 | 61,381 | 11,525 | 16,815 |
| | | cure | 51% | 89% | 0 | 5,503 | 123 | 3,781 |
| 170% | A | today | 36% | **48%** | **1,744** | 172,044 | 52,208 | 62,847 |
| | | cure | **2%** | 93% | **3,120** | 14,510 | 162 | 62,203 |
| | B | cure | 71% | 104% | 0 | 0 | 20 | 4,517 |
| 80%, half of the workers starting at once | A | today | 68% | 104% | **431** | 35,319 | 21,503 | over 68,000 |
| | | cure | 71% | 106% | **83** | 2,449 | 65 | over 67,000 |
| | B | today | **26%** | 103% | **2,792** | 54,836 | 21,169 | over 60,000 |
| | | cure | **3%** | 112% | **4,210** | 26,331 | 68 | over 60,000 |

The first column of rates includes the job's start, in which no push is due yet. Group B's run of today's code at 170% was lost to a mistake in the script.

- **Today's set tipped over in two runs of three** at 110% and more, with the rig's signs. The patch removed the zero-window probes in all six of its runs, and those sets were back at 89% or more after the slowdown.
- **Every run with failed steps had its servers' socket memory near Linux's threshold,** which is about 64,000 pages on 4 GiB. No run without failures passed 17,000.
  With the patch, that happened only at the start. The likely cause is answers to pulls that lie in send buffers, followed by hedges and reconnections. It is not proved, and the workers' one link may have made it worse.
- **Leaders moved under the patch too.** In group B at 110%, workers got 24,482 answers of `NotLeader`, and a leader lost office for being slower than its peers.

Four runs ended in time to be judged, and kept the promises. The other seven were stopped before they had finished, and were not judged.
