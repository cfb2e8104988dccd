# 6301: After a crash of a job of 0.5.0, a lagging table passed for a rare one

**Found by** the author of [decision 5100](../decisions/5100-checkpoints-decide-from-recorded-runs.md).

**How it showed.** With numbers that rise by 100, a table that lacked two batches got only the last.

**Cause.** That release let rare tables lag, and recorded nothing. `resume` guessed that a table over 16 numbers behind was rare.

**Fix.** The guess is gone. A lag of up to 32 numbers is replayed from the table's position, and a longer one raises. To replay all of it would count each batch once, but would train the dense layers on seen labels after every clean stop.

**Test.** `test_a_table_that_lags_is_replayed_or_must_be_adopted`, on the sample of 0.5.0.

**Cost.** A job with a rare table needs a last `save`, or `adopt=True`, at its upgrade.
