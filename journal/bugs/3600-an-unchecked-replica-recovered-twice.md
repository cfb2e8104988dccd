# 3600: A replica that restarted before its check had to recover twice

**Found by** the simulator ([3545](3545-an-unchecked-replica-in-memory-counted-as-sound.md)).

**How it showed.** A replica recovered from a reboot while the catalog was out. Another voter was lost, and the first one's process restarted. The shard refused until `recover`.

**Cause.** One stored value stood for two doubts: that the disk may lack its own promises, and that its voters may be former ones. Only the second outlasts a recovery, but a restart renewed both.

**Fix.** Level 2 stores `Trust::Unchecked`. A replica that starts with it asks no voter. It still helps to acknowledge nothing until the catalog or a checked majority has answered, which is all that `model/src/probation.rs` demands.
A reboot raises it to `Unproven`. The simulator again deals the loss of a voter beside such a replica, and the guarantees have lost their exception.

**Tests.** `a_replica_that_restarts_before_it_is_checked_needs_no_lost_voter`, in both modes, and `a_voter_may_be_lost_once_the_rebooted_ones_have_recovered`.

**Cost.** Level 1 has no such value. It keeps the second recovery until `upgrade finalize`, since forgetting the doubt would let removed nodes serve old rows. The fault model goes by what a replica would store, so it spares only that level.
