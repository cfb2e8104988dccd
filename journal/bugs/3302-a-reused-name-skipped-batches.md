# 3302: A reused name skipped batches after `recover --from`

**Found by** the tester of known limits. A name was forgotten after a snapshot, and its next job passed the old position. The loaded shard skipped that job's first batches.

**Cause.** `recover` could only see that a position had gone back, and this one had not.

**Fix.** A shard notes the index at which a name is taken anew, and a snapshot the index of each cut. If the sound shards say that a name is younger than the cut, its position becomes unknown on the loaded ones.
The index of the last forgetting of any name would have needed no new state, but would stop every writer that has restarted since.

**Cost.** Eight bytes for each writer, and a list in a snapshot's manifest, both from level 2 on.

**Still open.** If no shard survives that knows of the forgetting, it is lost with the pushes, and the old position returns. The same holds after `recover` from checkpoints. The catalog would have to record it.

**Test.** `test_a_replay_after_recover_from_a_snapshot_is_exact_or_blocked`.
