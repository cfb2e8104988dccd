# 3062: An alter returned before the shards had it

**Found by** the tester of tables. A shard that was cut off expired rows after `alter` had removed the expiry.

**Cause.** The call ended when the catalog showed the change.

**Fix.** It then pulls one row from each shard at the new version, which also copes with splits. The cost is that it times out while a shard is down, though the catalog has the change.

**Test.** `test_a_change_does_not_return_while_a_shard_lacks_it` in `tests/test_table_races.py`.
