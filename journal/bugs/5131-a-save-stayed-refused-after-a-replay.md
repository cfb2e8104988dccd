# 5131: `save` could stay refused after a replay

**Found by** an earlier review, as a known issue (K60).

**How it showed.** A table that was alone in its last block, and that the replay did not reach again, kept refusing every save.

**Cause.** Nothing said that it shares its numbers with the other tables.

**Fix.** The tables of one checkpoint share their steps as long as each block's number is higher than the last. A loop that repeats numbers may have two sequences, and keeps the old rule.

**Tests.** `test_a_save_works_after_a_replay_that_begins_with_a_rare_table`.
