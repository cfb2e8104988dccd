# 0353: Two bugs of a log that cannot be read stay open

[292](0292-a-kept-log-filled-the-disk-for-good.md) and [293](0293-an-invitation-erased-an-unread-log.md) called them costs. Both now have tests in `tests/test_bugs_unreadable.py`, and lines in the README.

**The kept log fills the disk, and the node's other shards stop.** All shards share the log's files, so one old entry keeps every later file.
Erasing it would lose pushes that may have no other copy. The cure is for the store to move that shard's entries to a file of their own, which is not written.

**After `recover`, that log can go before a majority holds the new history.** A node with disk trouble clears it as soon as it has a successor, and of five replicas the first whole copy does.
If the source is lost then, and the disk reads again, its pushes are gone. The first plan has said `ERASED UNREAD`.

Keeping it on a full disk would bring 292 back. Of five, the copy could wait as in [310](0310-the-first-copy-of-five.md), but there the checkpoint is known to be better. Here it may never be read again,
and a copy that waits for it leaves the only readable rows on one disk. A file of their own would mend both. No fix was tried.

Both were mended later, in [381](0381-an-unreadable-log-is-parked.md) and [382](0382-an-unread-log-outlives-a-minority.md).
