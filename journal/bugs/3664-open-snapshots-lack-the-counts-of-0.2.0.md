# 3664: Snapshots lack the admission counts from release 0.2.0 (open)

**Found** by the tester of the operator's tools. After an upgrade from 0.2.0, a table admitted 1,000 waiting IDs at their next push, and its restored snapshot admitted none.

**Cause.** A snapshot lists counts by ID, so that it fits any cluster. That release's checkpoints keep only a bucket's number and 24 bits of the ID's hash.

**Why it stays open.** With the default `candidates`, that is 40 of 64 bits, so some sixteen million IDs fit each count, less what the shard's range rules out. No code can name the right one.
A stand-in ID with the same bits would work in the same cluster with the same shards. Anywhere else it would give a count to an ID that was never pushed, so it was not built.

No row is affected. Such an ID loses at most `admit_after - 1` further gradients after a restore. Its first push after the upgrade makes its count whole.

**Test.** `a_cut_has_the_counts_from_a_checkpoint_that_kept_only_fingerprints` is expected to fail.
