# 0382: After `recover`, an unread log went before a majority held the shard

**How it showed.** `recover` started from one disk, which was then lost. Another disk read again, and its pushes had been erased ([353](0353-two-open-bugs-of-an-unread-log.md)).

**Cause.** There were three ways. A full disk erased the log for room ([292](0292-a-kept-log-filled-the-disk-for-good.md)). Of five replicas, the first copy did. And any copy did so before it had written its own checkpoint.

**Fix.** The first rule is gone, with the store's way to overtake for it, since that log [no longer fills the disk](0381-an-unreadable-log-is-parked.md). Of five, a copy spares what cannot be read, as it does a
better checkpoint ([310](0310-the-first-copy-of-five.md)). While the voters are a minority, a copy writes its checkpoint first and erases the log after it.

**Cost.** On a disk that is full for another reason, `recover` and the copy wait for room. Of five, the readable rows stay on one disk until a third node has them, though the unread ones may never come back. Nothing is saved meanwhile.

**What it does not cover.** If the shard starts anew on the very node that cannot read it, its first checkpoint replaces the unread one. The plan says `ERASED UNREAD`, and chooses that node only if nothing readable is left.

**Test.** `a_copy_erases_an_unreadable_log_only_after_its_own_checkpoint`, two planted bugs, and three tests that could not pass with a right fix, and were changed:

- `test_a_full_disk_keeps_an_unreadable_log_while_one_disk_holds_the_shard` required the kept log to fill the disk. It now shrinks the disk too, and still fails on the old program.
- `test_of_five_an_unreadable_log_outlives_the_first_copy` waited for the copy to end, which is the bug. It now gives it three seconds, and still fails on the old program.
- `test_recover_has_room_on_a_disk_that_an_unreadable_replica_would_have_filled` is the test of 292. That shrank the disk to what was used, and needed the erased log's room. Now the node
  gets twice its disk's size in pushes, must not fill up, and must then be recovered.

**Attacked.** Five replicas with two and with four lasting errors were recovered, in both modes. The order of checkpoint and erasing was read. What it did not cover is mended in [566](0566-a-shard-began-over-its-unread-rows.md).
The first two changed tests are as strict as before. The third no longer recovers on a full disk, which is the cost above.
