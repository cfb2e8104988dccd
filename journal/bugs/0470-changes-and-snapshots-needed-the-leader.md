# 0470: `changes` and `snapshot` needed a connection to every leader

**How it showed.** One node was hidden from the worker alone. Pulls and pushes worked, and both calls failed.

**Cause.** Barriers and cuts could not be relayed.

**Fix.** They can, and so can `AwaitTables`. A follower is asked to pass one on once the direct way has not answered. A relay may deliver late, so a repeated `Take` keeps the cut of its key and answers with that.

**Cost.** A slow leader may get a request twice. A copy that comes after the snapshot has ended holds a cut for one lease.

**Test.** `test_a_worker_that_cannot_reach_one_leader_reads_changes_and_takes_snapshots`, the story `a_late_copy_of_the_request_for_a_cut_leaves_it_as_it_is`, and the planted `cut-taken-twice`.

**Attacked.** 89 snapshots were taken with one node hidden from the worker while nodes were paused at random, each with a push just before and just after it. Restored, each had exactly the pushes before it, and `changes` missed none. A key is drawn for each attempt, so no cut that a late copy finds is older than the call.
