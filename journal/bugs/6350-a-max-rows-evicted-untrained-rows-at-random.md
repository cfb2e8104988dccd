# 6350: A `max_rows` evicted at random right after a table had got a lifetime

**Found by** the tester of the fixes to `alter`, once. A higher `max_rows` that was lowered at once did the same, and so did `tables confirm` and `tables adopt`.

**How it showed.** `alter(expire_after=...)` and then `alter(max_rows=...)` evicted hot and cold rows alike, without the refusal that a first `max_rows` gets.

**Cause.** The check asked the definition whether the table records its rows' use. It did not ask whether anything had been recorded yet.

**Fix.** The check asks the shards. A scan from one special hash looks at 16,384 rows, and marks its page if all rank alike. Earlier clients and nodes need no change for that, so it needs no level.
The call is refused if any shard that would evict says so. My first rule let it pass once one shard had ranks. The test then lost hot rows, since each shard counts its own seconds.

**Test.** `test_a_table_that_has_just_got_a_lifetime_evicts_only_once_it_is_trained`.

**Cost.** To lower a `max_rows` takes one more round to all shards. A table with an expiry whose rows all came within one second is refused too, and so is one in which a shard gets no pushes at all.
One push to each shard is enough to pass: nothing can tell how long "a while" must be.
