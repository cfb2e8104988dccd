# 0312: `status` hid that a replica had no room to retire

**How it showed.** After `recover` the other nodes' disks have no room for their last checkpoints. No copy begins, so every push waits. `status` advised
to add a node with free memory.

**Cause.** A failed checkpoint counted as trouble only once the log was full.

**Fix.** `status` names the node and its disk. The wait itself is right: those rows may be the last, and a copy needs as much room. The replica goes as soon as
the others are a majority.

**Test.** `a_replica_without_room_to_retire_is_named_and_goes_once_the_others_are_a_majority`.

**Cost.** None.
