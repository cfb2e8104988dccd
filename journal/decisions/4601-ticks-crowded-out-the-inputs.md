# 4601: Ticks crowded out the inputs of a node with many replicas

The test with 1,024 shards on three nodes kept each driver saturated until `init` gave up, and failed on slower builds.

**The guess was wrong.** Nothing is quadratic. The profile is flat, with no function above 4%. Of the driver's time, 77% went to polls (41% to ticks, 16% to advancing the
replicas that a tick touches, and 9% to statuses), and only 8% to frames. A tick visits every replica, and between two polls the driver took a batch of fixed size: 1,024 notes, or a millisecond.
Once a tick takes about as long as its period, every poll is a tick. The node then sent more statuses than it read, its disk's events waited behind them, and its shards kept electing.

**The fix** lets a batch grow with the replicas, as the cost of a poll does. Nothing changes below 128 replicas.

These are the seconds until `init` found 1,024 shards healthy, with the checked build on a quiet machine, in three alternating runs. `init` gave up after 25 s.

| cores for the three nodes | before | after |
|--:|---|---|
| 8 | 5.2, 7.0, 9.5 | 6.3, 5.5, 5.6 |
| 2 | 16.9, 14.8, never | 7.1, 6.9, 7.5 |
| 1 | never | 9.7, 9.0, 8.9 |

**What remains.** Such a node's driver still uses two thirds of a core right after `init`, since an idle replica is ticked 40 times a second. Ticking idle replicas only when statuses leave
would save a quarter by the profile, and nothing while they elect. Spacing the ticks out by their cost would make heartbeats rarer than the other nodes' election timeouts allow.
The cure would be one status for all idle groups of a link, which changes the freshness proofs. None of these was built.
