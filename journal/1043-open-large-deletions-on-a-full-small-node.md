# 1043: Open: large deletions take a full node of 64 MiB past its limit

**How it showed.** In a search for the case that [967](967-slow-messages-added-up.md) does not cover. Three nodes were filled until they refused pushes. Six workers then kept deleting the largest parts that the nodes take, each in a shard of its own, and one node was restarted.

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

**Fix.** None was tried. A gate that waits for room without end could stop the very deletions that free it, and that could not be tested in the time left. A lead: the client cuts deletions into small parts.

**Test.** `test_large_deletions_take_no_full_node_past_its_limit` is expected to fail. That depends on timing, so it may also pass.
