# 0637: `status` advised waiting for a load that could not end

**How it showed.** Before [440](0440-new-rows-were-counted-too-late.md), large steps took three nodes of 256 MiB to 464 MiB of rows. After the upgrade none loaded its shards, and `status` said to look again later, to add nodes or to drop a table. None of that helps.

**Cause.** The advice did not know that a load can wait for memory.

**Fix.** If a shard has no leader and loads on a full node, `status` names `--memory-limit`. The changelog says to raise it before the upgrade.

**Cost.** None. Such a cluster still serves nothing until the limit is raised, since it would have to pass it.

**Test.** `a_shard_that_cannot_be_loaded_needs_a_higher_limit`.

**Attacked.** By reading only. Nothing was found.
