# 3370: A new worker opened a dropped table

**Found** by two testers. A shard was cut off from the catalog, and a table was dropped and created anew. A worker on the shard's side then opened the old table, and its acknowledged push was lost with it.

**Cause.** Any shard that serves may vouch for a name, because renames wait for all shards. Drops did not. And a rename stopped waiting as soon as one shard said that the table was gone.

**Fix.** Drops, renames and alterations share one wait, which asks each shard by itself.

**What failed.** Waiting for every shard broke `recover --from`, which can need a table to be dropped while a shard has no replica. So a drop passes over a shard whose nodes mostly refuse connections or hold no replica.
If such a shard returns while it is cut off from the catalog, it still vouches for the table.

**Cost.** While a shard is silent, a drop takes effect but raises `ShardUnavailable`. After that error the old table can still be opened beside a shard that is cut off.
To have creations wait instead would stop every new job beside one dead shard.

**Test:** `test_a_drop_does_not_return_while_a_shard_would_vouch_for_the_table`.
