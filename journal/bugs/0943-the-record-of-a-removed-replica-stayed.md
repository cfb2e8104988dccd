# 0943: The record of a removed replica stayed for good

**How it showed.** Seed 2556 of the simulator ended in "a stray replica stays".

**Cause.** A replica noted its own removal, deleted its checkpoint, and crashed before its record was erased. The next start gave it up. A record went only for members that were newer than its own, and these were the same.

**Fix.** The same members count too, as they do for a replica that runs.

**Cost.** None.

**Test.** `the_record_of_a_replica_that_knew_of_its_removal_goes`.

**Attacked,** by reading only, with nothing found. The map must still list those very members, as a majority and without the replica.
