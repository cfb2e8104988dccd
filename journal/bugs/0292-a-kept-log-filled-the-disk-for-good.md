# 0292: The kept log of an unreadable replica filled the disk for good

**How it showed.** A checkpoint could never be read again, and its shard had no majority. The log that was kept for it ([152](0152-a-failed-read-erased-a-log.md)) filled the disk, and the node's other shards stopped.
`recover` then waited for ever, with one replica and with three.

**Cause.** The record went only once its successor had written a checkpoint, for which there was no room. And the write that would have cleared it waited behind the others, for that very room.

**Fix.** On a full disk the record goes as soon as the node has a successor. `LogOp::Discard` lets the store clear it ahead of the writes that wait, in the blocks that it keeps in reserve.

**Test.** `test_recover_has_room_on_a_disk_that_an_unreadable_replica_has_filled`.

**Cost.** Until the operator acts, the disk can still fill and stop that node's other shards. That is the price of pushes that may have no other copy. A replica that can be read again then needs room for one checkpoint.

**Attacked.** The disk that fills, and the log that goes for room, are open bugs with tests ([353](0353-two-open-bugs-of-an-unread-log.md)).
