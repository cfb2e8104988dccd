# 5403: At level 2, a swap could hit a table that had just got the name

**Found by** the review of known issues (K19).

**How it showed.** By reading: the request of level 2 names the other table only by its name.

**Cause.** The client fell back to that request whenever the catalog refused the keyed one.

**Fix.** It falls back only for a follower's draft, whose name is never used again.

**Tests.** `test_a_train_token_drops_no_table_that_was_swapped_in_before_finalize`.
