# 0157: A checkpoint was deleted for a history that did not know of it

**How it showed.** By reading, for [the list of deletions](../decisions/0158-what-justifies-each-deletion.md). Two runs of `recover` that do not know of each other make two histories. A replica of one that hears of the other
halts, so that the operator chooses. But if only its checkpoint was left, as after a crash in memory mode, the node deleted that as soon as the map showed the shard elsewhere.

**Cause.** The node compared indexes alone, which say nothing between two such histories.

**Fix.** It keeps a checkpoint whose history the group's does not include. A later `recover` lists it, and replaces that history too.

**Test.** `a_checkpoint_of_a_history_that_the_group_does_not_know_is_kept`.

**Cost.** Such a file keeps its room until then, or until the node gets a replica of that shard.
