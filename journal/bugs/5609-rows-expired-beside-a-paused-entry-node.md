# 5609: Rows expired while their push lay at a paused entry node

**Found by** the second tester of the core, from a lead of the tester of histories.

**How it showed.** Among 400 clients, on 192 shards with slow disks, one follower was paused. Hundreds of rows with a lifetime of 4 s lost their value, with all pushes acknowledged. A kill was harmless.

**Cause.** Small pushes go through one member of a replica set. A worker left a silent one only as fast as its retry budget allowed, which was three shards a second. The leaders knew of no waiting push.
The first tester had suspected a hung disk, which was not needed.

**Fix.** After 8 s a worker sends such a push directly, whatever its budget. That is one more copy of each part at most. While a voter is silent, its leader counts every wait as longer by that silence, up to 12 s.

| option | why not |
|---|---|
| Relay no push to a table whose rows expire. | It would triple the messages of the large jobs that need lifetimes most. |
| Stop the age while a voter is silent. | A node can be away for an hour. |

**Cost.** While a replica is down, its shard's rows expire up to 12 s later. Workers of earlier releases can still stay at the entry node for longer than that.

**Tests.** The story `a_row_outlives_a_push_that_lies_at_a_paused_entry_node`, and `pushes_leave_an_entry_node_in_time_whatever_the_retry_budget`.
