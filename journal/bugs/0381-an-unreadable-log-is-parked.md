# 0381: The log of an unreadable replica filled the disk

**How it showed.** A checkpoint could not be read, and its shard had no majority. The node's log grew until the disk was full, and its other shards stopped ([353](0353-two-open-bugs-of-an-unread-log.md)).

**Cause.** All shards share the log's files, and the log was one chain. So one old entry kept every later file.

**Fix.** A replica that is given up has its entries *parked* (`store/log/parking.rs`). The files that hold them stay, a record at the head of each later file lists them, and the chain's start moves on.
Copying the entries to a file of their own would need room, and a disk that reads them. A restart takes the shard's entries from those files first, and treats any that are missing as damage, as before.

**Cost.** One new kind of record, in a folder with such a replica only. The parked files take up to about one more `--log-limit`.

**Test.** `test_other_shards_go_on_for_good_beside_an_unreadable_replica`, unchanged, the store's `tests/parking.rs`, its model, which now parks at random, and the planted bug `parked-entries-unchecked`.

**Attacked.** `a_disk_that_fills_and_dies_at_any_step_of_a_parking_loses_nothing` is new, and passed. So did a node that was killed again and again with a parked shard, under load and on a full disk.
A longer run of the model found [567](0567-a-parked-clear-was-skipped.md). No test tears a write in the middle of a parking; that was only read.
