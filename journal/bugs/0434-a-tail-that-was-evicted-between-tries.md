# 0434: A recovering replica never got its tail

**How it showed.** The longer `init` of [429](0429-a-second-init.md) changed every simulated run, and `an_old_disk_fetches_the_pushes_that_only_a_stuck_replica_has` failed with seed 1. The shard refused for good.

**Cause.** The asker's first entry was only on the witness's disk. The witness read it, and had the asker come again at its next tick. But every replica had that entry in its log, so the witness's own tick evicted it first, each time.

**Fix.** The witness keeps the request until the entries are read, as it does for a copy.

**Cost.** None.

**Test.** That story, unchanged.

**Attacked.** By reading only. At most one request waits for each asker, and it ends with its answer. Nothing was found.
