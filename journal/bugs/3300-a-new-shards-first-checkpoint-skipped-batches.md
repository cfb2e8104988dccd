# 3300: A new shard's first checkpoint skipped batches

**Found by** the tester of splits. In memory mode all nodes crashed soon after a split under training. After `recover`, a replay skipped batches on the new shards.

**Cause.** A child writes its first checkpoint while it is filled. Its rows are then of many moments of its parent, and its positions of a later one. The next checkpoint came only with the usual period.

**Fix.** In memory mode a child writes another checkpoint as soon as it opens, and `embedps split` waits for that. `recover` from a first checkpoint, which now takes a crash during the split, stops the writers.
To send positions with each delivery would not make the first one exact, since a delivery may hold only a part of what has changed.

**Cost.** One more checkpoint for each new shard in memory mode.

**Test.** `tests/test_positions_of_new_shards.py`, which now forbids double counts too.
