# 0433: A node that could not free its log said now and then that its disk was well

**How it showed.** After the same change, `a_leader_that_cannot_free_its_log_gives_way_and_is_not_handed_the_lead_again` failed. With most seeds the report lacked the trouble for up to 0.8 s after the leader had given way.

**Cause.** It needed a failed checkpoint and a log at its bound in the same moment, and the log dips below that.

**Fix.** Once the log has been full, the trouble lasts until checkpoints work again.

**Cost.** `status` may name the disk until the next try of a checkpoint.

**Test.** That story, unchanged.
