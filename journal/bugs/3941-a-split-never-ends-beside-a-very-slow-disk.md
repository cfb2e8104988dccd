# 3941: A split never ends beside a very slow disk (open)

**Found by** the tester of histories.

**How it showed.** One follower's syncs took 0.7 s longer, and a worker pushed ten times a second. A split of 400 rows had not ended after 90 s. With 0.3 s it took 8 s.

**Cause.** The roll call and the seal each need every voter of the child to hold their entry within two election timeouts. A voter that always lags by more never passes. It makes headway, so the split is not called off either.

**Why it is open.** No fix was built. A longer roll call alone would only move the failure to the seal, and a longer seal stops the shard's pushes for as long as the slow voter lags.
To leave that voter out would break the rule that `recover` can start from any voter of the child. The lead is to call the split off, name the node, and place the next child elsewhere.

**Test.** `tests/known_issues/test_splits_beside_slow_disks.py`.
