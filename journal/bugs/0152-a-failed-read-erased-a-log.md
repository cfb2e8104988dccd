# 0152: One failed read erased a replica's log

**How it showed.** The nodes started while a read of a checkpoint gave one `EIO`. At the next start the checkpoint read well, and every push since it was gone,
with one replica and with three. No byte on any disk was harmed.

**Cause.** An error counted as damage, and a replica that was given up cleared its record from the log.

**Fix.** Giving up erases nothing (`replica/group/given_up.rs`), so the next start tries again. The record goes when another replica takes its place on the node, or when the
map shows a majority without it. `status` and the plan of `recover` name a node that keeps such a record after an error of the disk.

The log is shared, so a kept record keeps all that is written after it. Counting that towards the log's bound would stop the node's other shards, and two such nodes could
block each other's repair. So it is not counted. If the disk gave wrong bytes and never an error, the entries cannot be replayed, and the record goes once it has held the log to its bound.
Ending the process on `EIO` would have been simpler, but one bad sector would then keep a whole node down.

**Tests.** `test_a_read_that_fails_once_at_a_start_deletes_no_log`, `test_the_log_of_an_unreadable_replica_is_kept_while_other_shards_go_on`,
`test_the_log_of_a_damaged_replica_does_not_fill_the_disk`.

**Cost.** After an error of the disk in a shard that has no majority without that replica, the node's log grows until the operator restarts the node or runs `recover`.
A node's report has a new field, which changes the protocol.

**Attacked.** A lasting error filled the disk so that `recover` could not end ([292](0292-a-kept-log-filled-the-disk-for-good.md)), and an invitation erased the kept log too soon ([293](0293-an-invitation-erased-an-unread-log.md)).
