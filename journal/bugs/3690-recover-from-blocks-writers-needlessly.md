# 3690: Open: `recover --from` blocks writers that have not gone back

**Found by** the tester of the fixes of 3680 and 3708.

**How it showed.** A name was forgotten, restored from a snapshot and trained on. A shard was then loaded from that snapshot, and the writer was blocked.

**Cause.** A table does not record which snapshot it was restored from, so the case looks like that of a name which was reused.

**Fix.** None yet. Sparing restored tables was tried, and let a reused name skip batches, which is worse.

**Test.** `test_a_writer_that_went_on_from_the_snapshot_replays`, which is expected to fail.
