# 0078: What the redesign measured

**Problem.** The link, the early commit, delays, grants, the entry node and the work on rows had each been judged by counts and stories.
They had not been timed together against the code from before.

**Method.** b37f62a and 1414dc4 took turns, three times each, on a quiet 32-core machine. Each run had a new seed, and none is left out. All 42 kept the
promises, with no failed step and identical replicas. The runs are short, and only the first command has the standard table, so they show no capacity.

    embedps bench --workers 3 --warmup 3s --seconds 19 --fault slow --fault-after 8s --fault-for 10s    # standard, then slowed
    embedps bench --rows 2000000 --warmup 1s --workers 3 --seconds 6 --fault kill --fault-after 1s --fault-for 3s    # or pause
    embedps bench --rows 2000000 --warmup 1s --seconds 4 --no-pause --ids-per-step 100 --workers 24    # small steps
    embedps bench --rows 100000 --warmup 1s --seconds 4 --workers 1 --ids-per-step 200    # lone pushes
    embedps bench --rows 2000000 --warmup 1s --seconds 4 --no-pause    # unpaced; also with --durability memory

| Times are in ms | | b37f62a | 1414dc4 |
|---|---|---|---|
| standard, 0.32 million rows a second for 8 s | p99 step wait | 6.8 / 11.3 / 4.6 | 6.6 / 5.4 / 7.3 |
| | median acknowledgement | 25 / 27 / 23 | 10 / 10 / 9 |
| | p99 acknowledgement | 46 / **378** / 32 | 49 / 25 / 25 |
| then slowed | longest step wait | **876** / 14 / 13 | 14 / 14 / 13 |
| | longest acknowledgement | **1,402** / 352 / 365 | 350 / 358 / 439 |
| those two together | server ns a row | 2,102 / 2,015 / 1,983 | 2,228 / 2,157 / 2,048 |
| | disk bytes a row | 906 / 932 / 953 | 999 / 1,005 / 1,011 |
| | elections | 1 / 2 / 2 | 0 / 2 / 2 |
| killed, at 0.25 million | longest step wait | 14 / 11 / 12 | 14 / 14 / 13 |
| | longest acknowledgement | 619 / 519 / 408 | 503 / 459 / 415 |
| | median acknowledgement before it | 7 / 7 / 6 | 17 / 10 / 9 |
| paused, at 0.25 million | longest step wait | 13 / 13 / 16 | 33 / 13 / 12 |
| | longest acknowledgement | 502 / 507 / 510 | 530 / 461 / 522 |
| | median acknowledgement before it | 7 / 7 / 6 | 20 / 9 / 19 |
| small steps | million rows a second | 0.69 / 0.81 / 0.82 | 0.74 / 0.77 / 0.73 |
| | server ns a row | 4,895 / 4,148 / 4,089 | **4,632 / 4,480 / 4,821** |
| | p99 acknowledgement | 28 / 27 / 27 | 48 / 48 / 46 |
| 40 lone pushes | median acknowledgement | 2.3 / 2.2 / 2.6 | 2.4 / **4.8** / 2.3 |
| | longest | 3.5 / 3.2 / 3.1 | 18 / 28 / 18 |
| unpaced, on disk | million rows a second | 2.24 / 2.61 / 2.71 | **1.93 / 2.20 / 2.24** |
| | server ns a row | 1,738 / 1,462 / 1,350 | 1,771 / 1,662 / 1,724 |
| | p99 acknowledgement | 519 / 429 / 506 | 965 / 707 / 686 |
| | elections | 0 / 0 / 2 | 1 / 2 / 0 |
| unpaced, in memory | million rows a second | 3.54 / 3.66 / 4.30 | **2.83 / 3.07 / 2.82** |
| | server ns a row | 1,115 / 1,076 / 924 | 1,325 / 980 / 1,242 |
| | p99 acknowledgement | 306 / 333 / 324 | 493 / 642 / 668 |
| | elections | 0 / 0 / 0 | **2 / 3 / 3** |

**Met,** as far as such runs can show: the p99 acknowledgement of 200 ms, and 100 ms and 1 s under each of these faults. The target for a slowed node asks for ten
runs, and these are three. Under it no `pull` took over 12 ms and no `push` over 8. In one run it kept its shards, and the median
acknowledgement was 182 ms. A lone push is within 10% in two runs of three, and its tail is six times as long.

**Missed.**

- **Small steps cost 112% of what they did,** by the medians, where the target is 40%. The ranges overlap, so there is no gain and perhaps a loss.
- **The standard job is worse without pauses:** by the medians, 16% fewer rows on disk and 23% fewer in memory, for 18% and 15% more CPU a row. It was
  to be no worse, and the work on rows was to make it far better. At the paced load a row costs 7% more.

**At first the causes were not measured.** In memory, overload alone caused elections in every run, which [062](../decisions/0062-delay.md) was meant to prevent, and which may leave leaders
unevenly spread. But the run on disk that had none was no faster than the old code's worst. Workers also kept the default [bound of 16 pushes](../decisions/0059-bounded-lag.md).
Runs with `--max-unacknowledged` raised, and with no leader voted out, would tell these apart.

**Guessed wrong.** That [fewer packets](0058-cost-of-small-steps.md) would make small steps cheap. On loopback and at the top rate, they did not.

**Not run:** a cut, faults in memory, a search for capacity, one replica, and the peers.

## The cause, found afterwards

Each suspect was switched off in turn, on top of `e44057e`, in three runs of 4 s each in memory.

| unpaced | million rows a second | elections | idlest node busy | p99 acknowledgement, ms |
|---|---|---|--:|--:|
| `b37f62a` | 3.37, 2.72, 3.24 | 0, 0, 0 | 96% | 424 |
| as it is | 2.89, 2.66, 2.71 | 4, 1, 1 | 65% | 739 |
| `max_unacknowledged` of 1,000 | 2.34, 1.27, 2.55 | 4, 1, 4 | 66% | 1,531 |
| `slow_margin` of an hour | 3.39, 3.65, 3.26 | 0, 0, 0 | 91% | 59 |
| that, and grants wide open | 3.00, 3.54, 3.14 | 0, 0, 0 | 92% | 66 |
| that, and no turns | 2.96, 3.64, 3.71 | 0, 0, 0 | 98% | 547 |

So the loss is [the delay's](../decisions/0062-delay.md). Under even overload it votes leaders out, and some nodes then stand partly idle. Neither grants nor turns cost anything that
shows. The next thing to try is no complaint while most voters are slow, where today one waits a second.

For small steps no switch helps. Turns save a third of the server's CPU, and yet the total only equals the old code's; we did not find where that gain goes. The relay saves
nothing on four nodes. The kernel's share fell only from 40% to 31%, in a flat profile, so fewer packets alone could not have reached the target. Neither is mended.
