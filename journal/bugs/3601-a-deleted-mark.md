# 3601: A deleted mark went unnoticed

**Found by** the tester who reviewed the code.

**How it showed.** A node's files in `/dev/shm` were deleted, as systemd does at a logout. Nothing was logged. Its next restart counted as a reboot, and beside a dead node its shards refused.

**Cause.** The mark is replaced by an exchange, which fails without the old file. That was meant to keep a mark away after a failed sync. The store then wrote to the unlinked file.

**Fix.** A failed sync now revokes the mark under its lock, so a missing file has no meaning of its own. The store puts it back, with its folder, at the next write or after 100 ms without one, and warns.
That is as safe as any other write of the mark: the process has run throughout, and knows its last batch.

**Tests.** `a_mark_that_is_deleted_is_put_back_with_or_without_a_write` and `test_a_mark_that_is_deleted_comes_back`. `a_failed_sync_is_not_tried_again_and_takes_the_mark_with_it` guards the revocation.

**Cost.** An idle node makes twenty more system calls a second. A mark that is deleted while its node is stopped still counts as a reboot.
