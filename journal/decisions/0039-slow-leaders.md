# 0039: A leader that is slow, but not silent

> **Superseded** by [0062](0062-delay.md). One measure of delay replaced these detectors.

**Problem.** A dead or paused leader is replaced in half a second. One that is only slow keeps its shards, and the workers then go at its
pace. A node gave way only when its *other* replicas fell behind ([011](0011-pulls-before-pushes.md)).

Three cases turned up, measured on one machine that had other work.

| the leader's node | before | change | after |
|---|---|---|---|
| runs 1 ms in every 10, for 10 s, on disk | It gave way, kept up as a follower, and was handed the lead again every 5 s: 6 to 8 elections, and the longest acknowledgement took 0.5 to 1.2 s. | It gets the lead back after 30 s (`replica/handover.rs`). | 2 elections, and 0.45 to 0.47 s, in three runs. [The benchmarks](../measurements/2580-the-figures-of-0.1.0.md#under-a-fault) have more, some worse. |
| is frozen for 300 ms of every 330 | It was never silent for long enough, and caught up whenever it ran. A step's push blocked for 0.7 to 2.6 s in eight tries of nine. | Two ticks that come 100 ms late, within a second, make it give way (`node/freezes.rs`). | At most 0.14 s in nine. |
| has a link of 3 Mbit/s | A step's push blocked for 4 to 6 s of a 6 s fault, in four tries of eight. | Its followers replace it (`replica/tardiness.rs`). | At most 0.06 s in 21. |

## The choked link

**Guessed wrong, twice.** The outside check blamed [038](0038-congestion.md)'s slowing down, but the program from before it does the same. I then
wrote that the workers slow down until the node keeps up, and that it would need a memory of its usual pace. One trace showed otherwise. The node
was hundreds of entries behind. But *behind* was measured by the answers to its probes, and on that link none came in time.

| option | longest time without an acknowledgement | |
|---|---|---|
| The leader gives way when it cannot prove itself fresh and others can (4d3310a) | 0.3 to 2.3 s in 21 tries; a push blocked for up to 0.8 s | Its word has to cross the choked link too. Meanwhile its queued entries trickle in, and each restarts the followers' timers. |
| **Followers stop restarting the timer for a leader that answers late, if a majority answer in time** (bf09273) | 0.1 to 0.9 s in 21; up to 1.6 s in 21 more on a busier machine | Kept. It needs nothing from the leader, and with all links slow nobody is deposed. |

The traces showed four more faults, all older:

- A follower that a failing leader had left short of entries blamed its own node, which then gave up the shards that *it* led.
- A leader gave way only if *all* the others were fit. So with five replicas, two slow nodes kept each other in office. That was the
  2.3 s that the outside check saw with freezing nodes, which I had put down to the machine's load. One of them then took its own delay
  for congestion, and turned pushes away for 30 s, long after the fault.
- An heir that was still syncing ignored the order to stand, and so waited for a timeout.
- Only the heir remembered who had given way. If it lost the election, the winner handed the lead back.

**Two readers** then found that the trickle also ended each trial vote, which took up to 5 s where followers are 60 ms apart, and that a freezing
leader stepped down for an heir that could not win without its vote. An earlier one had shown that the first two changes could hold up a `drain`.
Each has a story.

## A link that is narrow only outwards

Such a node keeps up as a follower, and its probes get through. At 3 Mbit/s a worker's push blocked for 12 s. I had written that down as a limit,
since to its followers it looks like a link that is simply full. But they know something that it does not: whether *their* entries get through.

A node is now *choked* when its entries have waited about a second, and move at less than 2 MB/s. It gives way if another voter's node has lately led
promptly (`replica/src/choking.rs`). In the same scenario a push then blocked for 0.26 s.

As first built (debcb6c), two choked nodes of three passed the lead to and fro, up to 99 times a minute, as a reviewer showed. So a replica gives way for
this once in 30 s, and its node meanwhile stands last. That makes 6 or 7.

## What is left

Three of that reviewer's stories still fail, and are not in the suite:

- A choked leader stays if the other voters' nodes lead nothing, as in a cluster of one shard. With two choked nodes of three, one may keep a shard.
- With all links equally narrow, the node that leads the most may give way: up to 9 elections in 70 s, after which one node may lead everything.
- Hung disks at both followers of a shard can cost its sound leader one needless election.

Also:

- A link that is too narrow for its load, but carries more than 2 MB/s, keeps its leaders.
- After a passing strain, leaders stay unevenly spread for 30 s.
- When all nodes freeze at random, the simulator holds up to 14 elections in 30 s, against 6 before. One that is stopping among them costs an election.
