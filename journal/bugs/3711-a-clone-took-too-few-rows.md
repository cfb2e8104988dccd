# 3711: A clone took a `max_rows` below the number of shards

**Found by** the tester of guards.

**How it showed.** The clone could then be neither renamed nor altered.

**Cause.** Only creation and `alter` checked that each shard gets a row.

**Fix.** A clone checks it before it begins.

**Test.** `test_a_clone_needs_a_row_for_each_shard`.
