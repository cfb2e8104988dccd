# 0062: One measure of a node's health

**Problem.** Five detectors each knew one way for a leader to be slow ([039](0039-slow-leaders.md)), and a slowed CPU fell between them
([064](../measurements/0064-stalls-under-a-slowed-node.md)). Three stories that failed had been left out of the suite.

**Choice.** A node's *delay* is the age of its oldest unfinished work: a write that is not synced, a committed entry that is not
applied, a tick that has not run, or an entry of its leaders' that is not acknowledged. Every frame carries it (`link/delay.rs`).
A follower complains when its leader's delay has been three times the others', plus 75 ms, for a quarter of a second. A majority of
complaints ends the term (`consensus/`). The leader has no say, so it does not matter whether it can still act.

| was | became |
|---|---|
| strain | the age of a committed entry that is not applied. A node that is slow against its peers still tells clients to pull elsewhere |
| `freezes` | the lateness of a tick, weighed by the time that it stands for |
| `choking`, and *brisk* | the age of a leader's oldest entry |
| `tardiness` | the round trip, timed by stamps in every frame, is added to what the leader says of itself |
| disk trouble | the age of the oldest write. **The flag stays**, for `status`, the metrics and the error that a client gets, but moves no leader. A node that has it does not stand, since it could not sync its vote |
| three memories of who gave way, and why | one: a node that was voted out names that delay as its usual one for 30 s |

The waits before a handover to the catalog's choice stay ([027](0027-missing-leader.md)). They are about connections that
come back one by one, which no delay shows.

## Where the proposal was not enough

Each of these was a failing story. Commit 1d731e5 has the last three.

- **One number will not do.** A leader's entries also wait for its followers, so it subtracts what their own delay and the round trip explain.
  That takes a number without such waits. And a leader is judged by what it has lately reached, an heir by what it usually does. So a frame has three.
- **"Against its best peer" piles shards up.** With all nodes past their capacity, the least busy one was handed everything: up to 26
  elections in a minute, after which no push was saved. Now one heir is enough only if it is prompt, and otherwise a majority must be much better. Twelve such runs then had no election.
- **The busiest node always looks sick.** Workers go at its pace, so all others have time to spare. With all uplinks equally narrow that cost 17 elections
  in 70 s. A node now remembers its worst lasting delay for as long as any leader around it is held up.
- **The slow node wins the election,** since it has the longest log. Two with narrow uplinks passed a shard to and fro 27 times in a minute. Now
  such a winner hands over before it takes a push.

## The price

- **More code, not half.** Without tests the new files have about 620 lines. The old ones had 344, and about 100 more were spread over others. What was gained is
  one rule in place of five, in parts that are tested alone.
- A node that leads nothing cannot be known to be better. So if all links are narrow and one node has all the work, each voter is tried.
- Stories of flow control that narrow only one leader's links now lose that leader, rightly. Their stage sets `slow_margin` to an hour.
- The catalog is voted out only for a delay of 2 s, since no worker waits for it.

**Guessed wrong:** that the delay for which a node is voted out says how slow it is. It is always just over the bar, and made a damper that did not damp.
