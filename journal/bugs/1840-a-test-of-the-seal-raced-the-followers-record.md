# 1840: A test of the seal raced the follower's record

**How it showed.** `test_rows_that_were_deleted_for_room_return_with_a_rollback_that_nobody_shows` failed once in CI, after passing twice on the same commit. The source halted because a client knew of a committed entry that the group lacked.

**Cause.** The product was right, and the test was wrong. It rolls two disks back behind an acknowledged deletion, and counts on nobody remembering that deletion. That was certain while a full destination saved no record ([650](0650-deletions-for-room-outlived-their-reason.md)). A full node now takes updates, so a follower saves its record at every try. If a try falls between the deletion and the kill, the record's claim shows the rollback, and the shard must halt. A try could also drop the bookmark, and then the test would pass without needing the seal.

**Fix.** After the kill, the test puts back the record from before the deletion, which is what a follower leaves if it dies before its next try. The test now also asserts that the seal is gone. With the seal's check taken out of `record::usable`, it fails.

**What was missed.** When full nodes began to take updates, nobody searched the tests for those that relied on their refusing.
