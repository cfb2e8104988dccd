# 0153: A move in memory mode deleted the only checkpoints

**How it showed.** A shard in memory mode was drained to new nodes, which then crashed. `recover` found no checkpoint, and started it empty.

**Cause.** A copy in memory mode was complete with nothing on its disk. The replica that it replaced deleted its checkpoint at once, and the first new one was up to
three minutes away.

**Fix.** Every learner writes a checkpoint before its copy counts as complete, as on disk. That is so even if no voter gives way for it yet, because the target can change
a moment later. A voter that copies in place keeps its old checkpoint, and need not wait.

**Test.** `test_a_move_in_memory_mode_leaves_a_checkpoint`.

**Cost.** In memory mode a move or a rebuild, also that after a crash, takes as much longer as the disk needs to write the shard. A node whose disk has no room for
a checkpoint gets no new replica.

**Attacked.** Disks without room for a checkpoint stopped every rebuild ([294](0294-no-rebuild-without-room-for-a-checkpoint.md)). A stop of all nodes around a learner's checkpoint loses nothing (`in_memory_all_stop_while_a_learner_writes_its_checkpoint`).
