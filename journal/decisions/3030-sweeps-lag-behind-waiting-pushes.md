# 3030: Sweeps lag behind waiting pushes

**Problem.** [1691](1691-rows-age-while-pushes-get-through.md) had one lever, the shard's age. Stopping it for every waiting push made rows late without bound, so any saved push restarted it.
That [lost rows under overload](../bugs/3032-overload-expired-rows.md), and still [made them late](../bugs/3035-each-second-waited-in-line.md).

| option | why not |
|---|---|
| Stop the age while anybody waits. | Each second then lasts one whole wait. Rows of 16 s lived for 40. |
| Let the age catch up afterwards. | A row that is marked while the age is behind expires early. |
| Lose one wait in each lifetime, from a history of seconds. | The shortest lifetime on a shard slows all its tables, and each election adds 12 s for good. It was not built. |
| Have declined clients send their IDs. | That is more traffic into a line that is full. It was not built. |
| **Let the age run, and have each sweep spare the rows that were alive when the oldest waiting push came.** | It needs level 2. |

**Why it is safe.** A row with mark a was pushed before second a + 1 was proposed. Sweep n deletes it only if n > a + lifetime + lag. Seconds are at least a second apart, so its lifetime had ended
a whole lag before the end of second n, and no push has waited for longer. This is an argument and a set of stories, and not an exhaustive model.

**A worker's backlog.** An offer now carries the sequence number of the last push that the client has queued, so all of those count as waiting. Older leaders read it harmlessly.
Pushes that are queued while an offer waits are told of only by the next one. At first they counted from the earlier offer, and a row of 16 s then lived for 21.3 s, where the tester allowed 21.
They have not reached the shard, so they now count from 2 s after it. Pushes that queue behind unoffered ones still count only from their own arrival.

**Holds for one table.** The same sweep takes a further grace for each table, which serves [unread IDs](../bugs/3033-a-teams-refused-push-kept-no-rows.md) and [restores](../bugs/3036-a-killed-clone-stopped-all-expiry.md).

**Costs.** A leader keeps about 150 bytes for each waiting session, which the bound on sessions limits but the ledger does not count. A client that only offers holds up a busy shard's expiry now, as it did an idle one's.
Until an upgrade is finalized, sweeps wait behind pushes, so rows are late and not early. A snapshot holds rows' ages without the holds.

**Stories.** The three that 1691 eased are back in their first form. The one that required a declined client's row to expire now requires it to live.
