# 5600: An upload belongs to its connection, and not to a leader

**Problem.** A leader kept rows alive only for pushes that it had granted itself ([3433](../bugs/3433-rows-expired-while-their-push-arrived.md)). A push under a standing grant
([5601](../bugs/5601-rows-expired-under-a-standing-grant.md)) and a split ([5602](../bugs/5602-a-split-expired-arriving-rows.md)) each got round that.
Each earlier fix had carried one more piece of a leader's memory across one more change.

| option | verdict |
|---|---|
| Read the shard and the tag from the head of a request as it begins to arrive. | It misses the parts that wait behind that one on the connection, and an entry node, a new leader and a child would each need to be told. |
| Put all that a leader knows into one structure, which a child and a successor take apart. | A leader that crashes hands nothing over, and the leader does not know of a push under a standing grant in the first place. |
| Have clients offer every large push. | It adds a round trip to the main job, and leaves workers of earlier releases out. |
| Do not seal a split while a push arrives. | One slow worker would hold a split up for good. |
| **The node that has the connection holds back sweeps, and tells the nodes that may lead its shards.** | Chosen. The fact lives where it is seen, so no term or split has to pass it on. |

**The rule.** A connection reports an *upload* once the node has waited 200 ms for its requests. The parts of one push count as one upload, which ends when a shard's part comes a second time.
The node holds back the sweeps of that team's tables in all shards that it leads, and from level 4 on tells the voters of its shards and of their descendants.
The hold lingers for as long as the upload took, between 1 and 12 s. A push that a leader sees during a hold is awaited from the hold's start, so it survives a wait in line, a decline and a second upload.

An upload that [fails](../bugs/5615-a-resent-push-lost-its-hold.md) holds for as long as its team has any other.

**Why it is safe.** The argument of [3030](3030-sweeps-lag-behind-waiting-pushes.md) needs only that a sweep lags by the oldest wait. An upload is one more wait, and a longer lag deletes nothing more.
It does not stop the shard's age, since it may be for another shard. This is an argument and a set of tests, and not an exhaustive model.

**Deleted.** The periodic reports of arrivals.

**A wrong guess.** I also deleted the grants that a leader keeps for its own next term ([3801](../bugs/3801-a-leader-that-was-elected-again-forgot-its-grants.md)), since uploads seemed to cover them. That entry's story failed.
Its push goes through an entry node, which cannot tell the leader before level 4. So they are back, until no cluster can be at an earlier level.

**Costs.** Beside a slow worker, rows expire later by up to twice its upload's time, on all shards of the nodes that it talks to. A cluster in which no table has `expire_after` sends no notes.
Until `finalize`, only the node with the connection holds back. A push can still be up to 200 ms too late for a row at the very end of its life.
