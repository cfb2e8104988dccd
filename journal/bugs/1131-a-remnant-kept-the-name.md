# 1131: What was left of a replaced table kept its name

**How it showed.** Suspected in [1071](../reviews/1071-the-rest-of-the-rust-read-anew.md), and proved by a story. A restore ended, and the catalog's disks went back to before its last step, as did some shards.
After `recover` the name led to the old table, which gave initial values on all other shards. The restored one was whole, and was called `NAME.ID`.

**Cause.** The name went to the table with more rows, and a snapshot has fewer than the table that went on from it. Replicas that were about to be replaced counted too.

**Fix.** The name goes first to a table that has rows on all the other's shards and on further ones, and only then by the number. Of each shard only the replica that it would go on from counts.
To always prefer the restored table would be wrong: if all shards went back to before its rows came, the old one is whole, and it is not.

**Cost.** None. The number still decides if each has rows on a shard where the other has none. Then both are in part, or so small that they miss some shards anyway. Both are kept, and the plan names them.

**Test.** `a_restored_table_does_not_lose_its_name_to_what_is_left_of_the_old_one`, which fails without the fix. Planted: `remnant-keeps-the-name`.

**Attacked.** By reading only: a table made again after the rollback, a lagging shard, an empty or tiny snapshot, and shards with only checkpoints. In none does the name go to a worse table than before.
