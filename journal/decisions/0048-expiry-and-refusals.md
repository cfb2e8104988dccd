# 0048: A row that is being pushed does not expire

> **Partly superseded** by [1691](1691-rows-age-while-pushes-get-through.md) and [3030](3030-sweeps-lag-behind-waiting-pushes.md), which replaced the rules for when a shard's rows age.

**Problem.** At b37f62a a node at its memory limit refused every push, and the shard went on ageing. All of 1,000 rows expired, though each was
pushed every 50 ms. A push can also fail to land because the leader declines it (a full queue or log, old tables, a gap), because it waits in the
leader's queue, or because the log does not commit while the client's window is full. Only "no leader" and "full log" had stopped the age.

| option | |
|---|---|
| Stop the age at the memory limit | Expiry is a way out of that limit, and one worker that keeps pushing would close it for good. |
| Stop the age for some seconds after any decline | A shard that declines a push now and then would never expire a row. |
| **A refusal keeps its rows** | Kept, for pushes that get a final answer. The entry that refuses a push carries its IDs, of the tables that expire, as sections of the action `Keep`. Idle rows still go. |
| **A second is counted once the pushes that came in it are answered** | Kept, for all others. It does not ask why a push waits. Under overload the age goes slower, and does not stop. |

The age cannot catch up afterwards, because a row notes the age and not the time. A client that was declined and never returns holds the age for 12 s.
A push that does not reach the leader keeps nothing, and a new leader does not know whom the last one declined.

**IDs on the wrong shard** were mended along with this. The client read each ID twice, to choose its shard and to send it; it now reads it once.
The leader refuses a push with an ID that is not its shard's. That check is on the node's deciding task, next to the one that reads every value
for NaN, and adds one hash for each row. In the rows' task it could only have dropped the row of a push that was already acknowledged. In the
connection's task it would need the map, and a way to carry its verdict through a relay into the log. Its cost has not been measured.
