# 3491: A save during a replay had later rows

**Found by.** The tester of the PyTorch layer.

**How it showed.** Under random kills, 9 of 157 checkpoints had the rows of a later step than their dense layers.

**Cause.** The servers skip replayed batches, and `save` did not compare the loop's batch with the writer's position.

**Fix.** `save` raises on all ranks while a table's last batch is below what `resume` has found in it.

**Cost.** A job must leave out saves until it has caught up, as the example now does. A batch that only some shards have goes unnoticed, and so does a replay without `resume`, or a save before its first step.

**Test.** `test_a_save_is_refused_until_a_replay_has_caught_up`.
