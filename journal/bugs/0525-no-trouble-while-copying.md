# 0525: A node without room for checkpoints reported no trouble while it copied

**How it showed.** A story failed once a new leader's first push came a little later ([515](0515-crowded-ids.md)). The deposed leader had just begun a copy, and reported a sound disk.

**Cause.** A failed checkpoint counted only while the log was full. A copy empties the log, though it cannot end without a checkpoint either.

**Fix.** A failed checkpoint of a replica that is copying counts too.

**Cost.** None.

**Test.** `a_leader_that_cannot_free_its_log_gives_way_and_is_not_handed_the_lead_again`, unchanged.

**Attacked.** By reading only. Nothing was found.
