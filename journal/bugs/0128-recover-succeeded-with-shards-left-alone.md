# 0128: `recover --force all` exited with 0 though it had left shards alone

**How it showed.** One node was still loading. The catalog and two of four shards were skipped, and the command said that they served again.

**Cause.** Groups that were left alone counted only if there was nothing else to do.

**Fix.** If a forced group is loading, the command changes nothing, and fails. It succeeds only if each group serves in the history that this run began or a later one, and those that it left alone serve too.

**Test.** `test_a_forced_recover_that_leaves_a_shard_alone_does_not_succeed`.

**Cost.** A script must repeat the command, or wait for the nodes to have loaded.
