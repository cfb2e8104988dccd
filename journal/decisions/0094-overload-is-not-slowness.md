# 0094: Overload is not slowness

> **Partly superseded** by [4340](4340-a-late-request-costs-the-same.md). Grants now age slowly at a saturated node, which therefore seldom doubts an offer.

**Problem.** Even overload got leaders voted out, which cost a fifth of the top rate ([078](../measurements/0078-what-the-redesign-measured.md)). Yet a node that lost
half its CPU among busy peers stayed for 3 s ([079](../reviews/0079-tests-that-were-eased.md)).

**What a trace showed.** The first vote came during the preload. All four nodes were 85 to 100% busy, and one had a delay of 105 ms where
its peers had 2 to 90. Workers go at the pace of the busiest node, so the whole backlog gathers there. Its shards then overloaded the next node.
In the failing story the robbed node had 530 ms against 140. **So the sound node stood out more than the sick one,** and no bar on delays could tell them apart.

| option | |
|---|---|
| No complaint while most voters are slow, as 078 proposed | Not built. In the trace most were not slow, and in the story they are |
| No complaint from a follower that has no time to spare | Not built. In the story nobody has any, and a hung disk would keep its lead |
| Compare the time that the same entries take to apply | Not built. With small steps it is a few percent of the time, and too noisy |
| **Among saturated nodes, compare the CPU time that they get** (f9fcfff) | Kept |

A node is *saturated* if its threads have work for over 80% of the time. If a leader's heirs are, it is slow only when it gets under three quarters of their CPU
time. A robbed CPU, a hung disk and a narrow link all show in that, and the busiest of equals never does. The bar for its delay is then lower, and there is no second's wait.
The story near the limit passes unchanged. A new one of uneven shards had one to five elections in 15 of its 16 runs, and now has none.

**What failed.** At first the robbed node was handed its shards back within 2 s, because its heir's delay had grown to look like its own. A saturated node now
takes no lead from one that gets more CPU. And a follower that a saturated leader fed too slowly blamed itself, and was voted out while half idle.

Two more bytes in a frame tipped `a_congested_leader_soon_stops_waiting_for_a_follower_that_does_not_gain`, which had no slack on one seed. A straggler that makes
less than half the pace of a node that waits for it is now given up after one period, not two.

**Left.** A CPU that is slower without being given less time, as beside a busy hyperthread, is found only once its peers have time to spare. A cluster of one
shard whose leader alone is saturated still tries each voter. A follower of saturated leaders can stay a second behind, which is not explained.

## The offers of frozen workers

Each cost half a second of room ([083](0083-offers-of-dead-workers.md)), and only a closed connection was noticed.

| option | |
|---|---|
| Grant twice as much after each lapse | Not built. On a narrow link pushes are late, not dead, and more at once would make them later still |
| Answer all offers with `Busy` | Not built. The living would lose their places to whoever is nearest |
| **When a lapse leaves the log without granted pushes, all who wait offer again, and keep their places** (6337585) | Kept |

It needs to know nothing of connections, so it covers relays, and the watch on closed ones is gone. Each answer doubles the time until that offer is doubted again,
up to 8 s, so that a slow crowd is not kept busy answering. Behind 100 frozen workers a push used to outlast the test's 15 s.
The price is that killed workers now cost about a second, where they cost 0.3 s.
