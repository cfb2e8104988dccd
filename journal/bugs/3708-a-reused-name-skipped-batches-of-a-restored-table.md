# 3708: After `recover --from`, a reused name skipped batches of a restored table

**Found by** the tester of the operator's tools.

**How it showed.** The loaded shard ended at 203, and the others at 503.

**Cause.** The check for a name that is younger than the snapshot covered only the snapshot's own table IDs, and no snapshot of 0.3.0.

**Fix.** It covers every table that takes rows, and a snapshot without indexes counts as older than any name.

**Test.** `test_the_next_job_of_a_name_skips_no_batch`.
