# 6053: One controller for the slowest sets (not merged)

## The problem, and how we knew

On [513 servers](../measurements/4921-where-the-time-goes-at-full-size.md), five sets of 171 were 14 to 41 s behind, and every step waited for them. These causes are inferred from the code and from recorded means, since single decisions were not recorded.

- **Leads were the lesser cause.** The best leads would have gained 0, 3, 12, 13 and 38% on those sets.
- **Shards wait** for 60 s of settling, a calm majority and 33 s of patience. A giver must also score under 0.8, and the five scored 0.71 to 0.90.
- **Takers are judged over four seconds.** Only 8 sets qualified over the whole run. Of 11 takers, five had been 90% busy earlier.
- **A fourth shard stays,** because it raises that score by a third.

Speeds correlate 0.6 to 0.8 after two to five minutes, and 0.5 after twenty. With another run's speeds, every placement carries only 31 to 33 thousand rows a second for each server. So moving must never stop.

## The options, modelled

[The model](../patches/6053-a-model-of-513-servers.patch) replays the recorded speeds. Its worst sets were 62, 43 and 35 s behind where the runs had 79, 45 and 21. Quick drift and the cost of moves are guesses. Rates are in thousands.

| placement | rate with speeds known | worst set's median backlog at 38, 42, 45 and 48, in s |
|---|--:|--:|
| only pulls move | 28 to 37 | 44, 108, 149, 184 |
| today's rules, which hold 35 to 38 | | 4, 20, 40, 148 |
| the same with looser conditions, and up to 17 times the moves | | 5, 10, 24, 54 |
| one controller, for leads alone | 36 to 40 | 27, 74, 116, 152 |
| **and for whole shards** | 50 to 51 | **2, 6, 15, 26** |
| with 1,024 shards, which are 2% dearer | 52 to 53 | 1, 4, 9, 17 |
| with 2,048 shards, 7% dearer | 52 to 53 | 1, 5, 11, 20 |
| unequal ranges | 56 to 57 | not simulated |
| today's leads, and shards by trial for a gain of 8% | | 6, 8, 17, 47 |
| the same for a gain of 16% | | 5, 11, 26, 59 |

## The two that were built

[**One controller**](../patches/6053-one-controller.patch) gives each node a speed, which is its work over its busy time. A set that needs over 90% of its time makes the moves that most lower the greatest need.
It saves 340 lines and 17 constants. But it relieves no slow disk, and fails 12 of the 16 tests in `slow_nodes.rs`. Earlier versions passed a shard round, or copied during a dip.
By reading, it is late with a slow set because it stops giving at a need of 0.75, while workers that wait for their pulls hide the true demand.

Many of those tests are lessons about leads from real machines, and to pass them would bring the rules back. So [**shards by trial**](../patches/6053-shares-by-trial.patch) keeps today's leads, and takes only the controller's other half.
It replaces the typical node and its bars, and judges takers over a minute. It passes all 16 tests and one at 513 nodes, but adds about 120 lines. Neither was run in the simulator.

These are four sets with 12 shards on the rig, with one run for each figure, on a machine that other work shared. No step failed. The two pairs of columns had other speeds, and are not comparable.

| case | today | one controller | today | by trial, 8% | by trial, 16% |
|---|--:|--:|--:|--:|--:|
| speeds like the fleet's, 68% offered: goodput | 65, 65, 59% | 68, 64, 62% | 68, 68% | 68, 68% | |
| the same, 80% offered: the last third | | | 74% | | **70%** |
| after a dip of 20 s | 70% | 70% | | | 70% |
| one set at half speed: share of the sum | 65% | **50%** | 82% | **74%** | 85% |

**Neither wins, so today's rules stay.**

## What stands in the way

**Busy time is a poor measure of what a set could carry, and its error is as large as the gain.**

- A full set seems slower than it is. At 8%, one that had 97% of the usual speed passed its fourth shard to an equal, and the goodput fell to 51% for ten seconds. On the fleet, that very move is the one that we want.
- A set with time to spare seems quicker than it is. At 16% and a load of 80%, the slow set gave two shards where today's rules gave one. It ended 25 to 41% busy, and two takers' nodes 91%.
- A move costs as much as it gains for minutes. In nearly every run that moved a shard, some push took about 7 s, and at full size a move took 35 to 70 s.

The model sees little of this, and four sets cannot offer the choice of takers from which its gain comes. Cheaper moves would make a wrong guess cheap, and should come first. A row that costs a tenth less gains about as much as the controller.

## Wrong guesses

We expected that loosening today's conditions would do, and it did harm with dear copies. We also took copies for cheap.
For a returning zone, we expected the other follower to be the better source of the missed entries. In the model that shortens the median from 108 to 87 s, and does nothing for the worst sets.
