# 1441: A full node takes every small push that adds no row

> **Partly superseded** by [3840](3840-a-deletion-is-one-push.md). A large deletion is no longer cut into pieces.

**Problem.** A full node refused all pushes but deletions, so one growing table stopped the training of all others.
And it took deletions of any size, which drove nodes of 64 MiB to 76 ([1043](../bugs/1043-large-deletions-on-a-full-small-node.md)). Both came from judging a push by its kind, and not by the memory that it needs.

**Rule.** While a voter is full, the leader looks up the IDs of every push, and refuses it only if it would make a row.
A *small* part needs nothing more. That is the largest part that the node takes, divided by its number of shards. A larger one asks the voters for room for its own bytes, as new rows do.

The client cuts a deletion into small pieces, so it is never refused for memory. The pieces keep their place in the session's order, and share one handle.
A deletion with a batch number stays whole, since a shard counts a number once. If it is large, a full node can refuse it.

**Options.**

| option | why not |
|---|---|
| Put the number on a deletion's last piece only | A replay would apply the other pieces again, and delete the rows of later batches. |
| Have the leader log only the IDs that have rows | The leader must still read the whole part, and two of 5 MiB do not fit. |
| Look a push up only once all earlier entries are applied, as near the limit | A shard would take one push for each round trip. So it waits only for entries that add or delete rows. IDs that await admission are the exception, since any earlier push may count them. |
| Apply a push to the rows that exist, and drop its other gradients | A saved push would be partly lost. That suits only a table that evicts. |

**What failed.** Refusals had also been what kept a full *process* within its limit. With three nodes of 64 MiB and 400 shards, the process is full at 56 MiB, before the rows are.
Six workers then sent 30 pushes each to all shards, one run for each line:

| the queues of a full process | peak, MiB | seconds |
|---|--:|--:|
| as usual | 64 to 66 | 10 |
| **a quarter** | 60 | not timed |
| an eighth | 58 | 34 |

With six deletions of 5.6 MB beside such pushes, the peak is 47 MiB with 8 shards, 54 with 128 and 60 with 400. Part of that is due to [1440](1440-the-allocator-of-a-small-node.md), with which alone the two old tests passed once.

With queues that small, every part must be offered and borrows from the node's reserve. On a machine with over four times more load than cores, 155 MB of such pushes went at 2 MB/s, a third were sent again, and some waited for over 90 s.
To let no offer pass one of another shard that is a second older changed none of that, and was taken out again. So this stays a limit.
The test's first form gave that whole backlog a deadline. It now requires the deletions and one push to end, and then offers as much for a fixed time, in which nothing may be refused.

**Cost.** With 256 MiB and four shards, on an overloaded machine, four workers saved 101, 125 and 98 pushes of 3,000 rows a second when it was full, and 144, 135 and 114 with room, in turn.
A large deletion is no longer atomic within its shard. If only some pieces are saved, because the table was dropped or the client closed, it is in doubt.

**Guessed wrong.** That the rules by which refused pushes keep their rows from expiring could go. A push with one new ID is still refused as a whole, and its other rows must not expire for that.

**Tests.** `tests/test_full_cluster.py`. The tests that had existing rows refused now put a new ID into those pushes.
