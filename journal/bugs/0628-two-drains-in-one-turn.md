# 0628: Two drains that arrived in one turn were both accepted

**How it showed.** The test of [485](0485-two-drains-at-once.md) failed in most runs on a quiet machine: both drains were accepted, and one never ended.

**Cause.** A drain is judged when it arrives, and gets into the log only at the turn's end. The second was judged while the first still waited for that.

**Fix.** A drain is told to try again while any request waits at the catalog's leader.

**Cost.** None.

**Test.** `test_of_two_drains_at_once_that_leave_too_few_nodes_one_is_refused`, unchanged. It failed just before the fix, and passed six runs of six with it.

**Attacked.** By reading, and by running its test. A drain that is accepted is in the leader's line before the next request is judged, and stays in sight from there through the log, so no gap is left. The command asks again when it is told to.
Any waiting request puts a drain off, so a catalog whose line never empties would make it time out. That was not tried.
