# 3623: A sound node that refilled many shards was called stalled

**Found by** the tester under stress.

**How it showed.** A node returned empty with 192 replicas to copy over 60 Mbit/s. It was marked as stalled, and its unfinished copies were thrown away.

**Cause.** All copies began at once, so their parcels queued and were asked for again. Each leader counted its own shard's wait against the node.

**Fix.** A copy begins only while fewer than four others wait long for a parcel (`transfer/turns.rs`). A replica that stands still while another of its node gets further than ever says that it is queued, and its leader does not count that time.
That also covers replicas that wait to load or to write a checkpoint. The word is a value that `Headway` could always hold, so it needs no level.

**Cost.** At most four copies begin in a tick. A copy that is really stuck is noticed only once the node's others have ended.

**Test.** `test_a_sound_node_that_is_being_refilled_is_not_taken_for_stalled`, and the story `a_node_that_refills_many_shards_in_turn_is_left_alone`.

**What failed.** `--upgrades` still starts on a calm network. Without that, seed 57 still fails. It loses a tenth of all messages for good, in memory mode, with a log cache of 56 bytes and a grace period of 3 s.
Its replicas keep falling behind the log and starting their copies over, so they do stall. Keeping the entries of a replica that has advanced within four timeouts of a parcel got all five restarts done, where two had been.
But only 40 of 92 copies ended, and nodes were still blamed, so that change was dropped.
