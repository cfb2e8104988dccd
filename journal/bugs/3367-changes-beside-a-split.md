# 3367: During a split, `changes` stalled, or reported deletions one call late

**Found** by a tester of splits.

**The stall.** Feeds go by the client's map, but use connections of their own. So the client never heard of the split, and the call asked by the old range for ten seconds. A late call now renews the map twice a second.

**The deletions.** `begun` and `finished` named the shards as of the call, and the program compared them with a later `shard_of`. The rows of a new shard were then not marked.
Now `shard_of` brings those lists up to its own map, in place.

Computing the lists when they are read would leave a race, since the guide's code reads them before it calls `shard_of`. Holding `shard_of` to the last call's map would part it from the shards that errors name.

**Tests.** `tests/test_changes_across_splits.py`.
