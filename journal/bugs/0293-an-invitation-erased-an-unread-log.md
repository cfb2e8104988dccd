# 0293: An invitation erased a log that might have been sound

**How it showed.** `recover` started a shard from one disk. Another node, which had failed to read its replica, began to copy from that one, which then died. The node's disk worked again, and every push since its checkpoint was gone.

**Cause.** The log has one place for each shard, and the new replica took it as its copy began. So the old one was deleted while one disk held the new history.

**Fix.** Such a newcomer writes nothing to the log until its copy is whole. It has promised nothing, so after a crash it is simply invited again, and the old replica is tried again first.
That one may retire in the middle of the next `recover`, whose order was then refused. It now takes the checkpoint that has the very entry which it names.

**Test.** `test_an_unreadable_log_is_kept_until_the_copy_that_replaces_it_is_whole`.

**Cost.** The node's log grows until the copy is whole. A full disk ends that wait ([292](0292-a-kept-log-filled-the-disk-for-good.md)).

**Attacked.** Without a restart the kept log was never opened ([350](0350-a-stranded-copy-hid-a-sound-replica.md)). Of five replicas it still goes too early ([353](0353-two-open-bugs-of-an-unread-log.md)).
