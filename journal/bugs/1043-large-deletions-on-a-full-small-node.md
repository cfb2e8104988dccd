# 1043: Large deletions take a full node of 64 MiB past its limit

**How it showed.** In a search for the case that [967](0967-slow-messages-added-up.md) does not cover. Three nodes were filled until they refused pushes. Six workers then kept deleting the largest parts that the nodes take, each in a shard of its own, and one node was restarted.

| limit | shards | MiB when full | at the peak before the restart | after it, the restarted node first |
|---|--:|--:|--:|---|
| 64 MiB | 8 | 45 | 58 | 74, 62, 62 |
| 64 MiB | 32 | 49 | 62 | 69, 59, 66 |
| 64 MiB | 128 | 54 | 66 | 76, 67, 69 |
| 128 MiB | 64 | 87 | 111 | 117, 125, 121 |
| 256 MiB | 32 | 150 | 232 | 249, 229, 243 |

That is one run each, so the larger limits held with little to spare. A restart after the deletions had ended took 55 to 58 MiB, so a start alone stayed within the limit.
Sixteen slow senders of large pushes took a full node without peers to 59 MiB of 64, and to 205 of 256.

**Cause,** by reading. A full node refuses pushes, but must take deletions, so they go through the log and reach every replica. The gate lets one message of each line and one read of the disk pass without room, so that nothing waits for ever.
Each bound behind it also takes one entry of any size. At 64 MiB a part may have 5 MiB, and a full node has 10 to 20 MiB left.

**Fix.** [1170](1170-large-deletions-on-a-full-node.md) takes away three of four causes. Its longer waits at the gate kept nodes with 32 shards at 57 MiB, but stopped deletions on fuller ones, and were undone ([1171](1171-waits-that-outlasted-their-connections.md)).
With 128 shards a full node rests at 55 or 56 MiB. Each leader then holds a part that needs another leader to take it too, so one must pass the limit or all stand still.

Not tried: refusing pushes 5 MiB sooner, which would leave nodes with some hundred replicas no rows at all. Nor does the client cut deletions up: a part is applied at once, and a writer's batch number counts once in a shard.

**Test.** `test_large_deletions_take_no_full_node_past_its_limit` and `test_large_deletions_take_no_node_past_its_limit_that_has_no_room_for_two` are expected to fail. That depends on timing, so they may also pass.

**Later.** This is fixed by [1441](../decisions/1441-what-a-full-node-takes.md), and both tests are ordinary ones.
