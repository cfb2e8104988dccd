# 6304: A writer that was forgotten in a job's first steps repeated them

**Found by** the tester of the fixes to `Checkpoints` ([5147](5147-a-writer-forgotten-early.md)).

**How it showed.** After three steps and `forget_writer`, `resume()` returned 0.

**Cause.** No position looked like position 0, and the note that told them apart came only after 34 steps.

**Fix.** The shards can store a position of 0, and list it. A run that begins at 0 stores it for each writer before the folder records the run. `forget_writer` removes it, and a kill does not. That request needs the right to restore, so a plain train token still has only the note, which remains a known issue.

**Test.** `test_a_writer_that_is_forgotten_before_the_second_checkpoint_is_noticed`, which now trains one step in place of 40.

**Cost.** One request to each shard for each rank, in a run that begins at 0.
