# 5307: After `recover --from`, the batches of a prefixed table counted twice

**How it showed.** The tester of backups refilled a shard of `exp7.clicks` from the snapshot that it had been restored from (W119). `resume()` returned 0, and the replay left rows at 22 instead of 12.

**Cause.** The shard got the snapshot's writers under their old names. The renamed writer had no position there, which counts as 0.

**Fix.** A writer is blocked if the sound shards have it in the table, and its name ends in that of a snapshot's writer which they lack. If no shard can tell, and the table was restored under another name, every writer without a position is blocked. Deriving the prefix from the tables' names would be wrong for a clone, and after a rename.

**Test.** `test_a_writer_that_a_prefix_has_renamed_repeats_no_batch`.

**Left open.** A record of the snapshot and the prefix that a table came from would let the writer replay exactly, and would end the needless block of a forgotten name (K59).
But such a writer is born after the cut, and that birth is the only sign of a `forget_writer` that has reached the shards and not the catalog. Each shard would have to tell the restore's birth from a later one.
