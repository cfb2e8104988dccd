# 0294: In memory mode, no replica was rebuilt without room for a checkpoint

**How it showed.** No disk had room for a checkpoint, and a node crashed. Its replicas never became voters again, so the next crash would have stopped their shards. `status` did not say why.

**Cause.** Since [153](0153-a-move-in-memory-mode.md) every learner waited for a checkpoint, also one that replaces nobody who has one.

**Fix.** If its checkpoint fails and its group has lost a voter, a learner in memory mode goes on without. A move still waits, and `status` names the node and the reason.

**Tests.** The stories `in_memory_a_lost_replica_is_rebuilt_without_room_for_a_checkpoint` and `a_move_waits_for_room_for_a_checkpoint_and_says_so`.

**Cost.** Such a voter has no checkpoint until its disk has room. A node's report has a new field, which changes the protocol.

**Attacked.** A second reader went through moves beside a lost voter, and regrowth after `recover`, by reading alone, and found nothing.
