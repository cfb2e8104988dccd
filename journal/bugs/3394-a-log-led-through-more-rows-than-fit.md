# 3394: A log led through more rows than its node could hold

**Found by.** The tester of leads.

**How it showed.** A large table was dropped, twelve nodes were drained to three, and a new table filled those. After an orderly stop, a shard stayed `loading` for good.

**Cause.** No checkpoint followed the drop. Each node replayed the dropped table beside the shards that it had gained.

**Fix.** A replica remembers the most that its rows have taken since its checkpoint began. One that has shrunk writes a new checkpoint. Until then, a node that could not hold all those peaks counts as full. To skip dropped tables in a replay would have missed deletions, expiry, lower capacities and splits.

**Test.** `test_replay_room.py`.

**Cost.** One more checkpoint after a large drop or deletion.
