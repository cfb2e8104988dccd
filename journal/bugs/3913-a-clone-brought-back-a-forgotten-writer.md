# 3913: A clone brought back a forgotten writer

**Found by** the tester of features in pairs.

**How it showed.** Half of the names that were forgotten while a clone began had their old positions in it, so their next jobs would have had batches skipped.

**Cause.** The clone reads the positions at its cut, and raises them later, which enrols a name anew.

**Fix.** After raising them, it looks for a writer that has a position in the clone but none in the source, or a tombstone from after the cut. It then fails, and nothing is cloned.

**Cost.** Each clone lists the writers of every shard, and one that meets the race must be run again.

**Test.** `test_a_clone_brings_back_no_writer_that_is_forgotten_meanwhile`.
