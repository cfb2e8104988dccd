# 0300: `recover` lost pushes to a read error that had passed

**How it showed.** In the promise check's `read-errors`, one read of a checkpoint failed as each node started. The logs were kept ([152](0152-a-failed-read-erased-a-log.md)), but nobody restarted the nodes.
`recover` started from a "damaged" checkpoint and erased the logs, though every byte was sound.

**Cause.** A replica that was given up was tried again only at the next start.

**Fix.** The node repeats the very read that failed, every 2 s (`replica/group/rereads.rs`). Once it works, the replica is opened as at a start, unless a successor has taken its place. `recover` watches for
over 4 s and looks again before it acts, so it finds that replica loading or serving. A checkpoint without a log stops counting as damaged in the same way.
Loading the whole replica each time would have been simpler, but with a bad sector `recover` would keep finding it loading, and leave it alone.

**Tests.** `test_recover_loses_nothing_to_a_read_that_failed_once` and `test_a_replica_comes_back_once_its_disk_reads_again`. The scenarios `read-errors*` no longer allow a further start.
`test_the_log_of_an_unreadable_replica_is_kept_while_other_shards_go_on` needs an error that lasts, so its case `head` now fails every read, and not only the first.
A failed read of the log's entries takes the same path, and has no test of its own.

**Cost.** While an error lasts, each such replica costs one read and a line in the node's log every 2 s, and the outlines of its entries stay in memory.

**Attacked.** A replica that came back knew nothing of a `recover` in the meantime. That is [mended](0330-an-unreadable-replica-missed-the-map.md) where the map has it, and [later](../decisions/0360-every-recover-retires-first.md) also where not.
Another reader had the read work again beside a successor, which lost a shard ([350](0350-a-stranded-copy-hid-a-sound-replica.md)), and for a checkpoint with tables of its own ([351](0351-the-tables-of-a-checkpoint-that-was-read-late.md)).
The changed case `head` is as strict: its checks are the same, its fault is harder, and the old fault has tests of its own.
