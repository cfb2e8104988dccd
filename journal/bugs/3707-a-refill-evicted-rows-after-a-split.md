# 3707: `recover --from` evicted rows after a split

**Found by** the tester of the operator's tools.

**How it showed.** Of 4,500 rows in a table with `max_rows=5000`, 4,480 came back.

**Cause.** A split leaves some pools above their share. Restores assign without evicting, but this loader used plain assignments.

**Fix.** It uses the same kind of assignment as a restore.

**Test.** `test_a_loaded_shard_evicts_none_of_the_snapshots_rows`.
