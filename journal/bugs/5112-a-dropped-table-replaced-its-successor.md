# 5112: A feature that was added again was replaced by its dropped table

**Found by** the tester of the PyTorch connector (L103).

**How it showed.** After add, remove, drop and add, the new table's rows and rate were those of the first attempt.

**Cause.** The copy of an added table was matched by name.

**Fix.** It is matched by origin, or by the job's mark if the table is a clone. A table that has taken the name of one in the last checkpoint counts as swapped in, and is not replaced unasked.

**Tests.** `test_a_feature_that_is_added_again_is_not_replaced_by_its_dropped_table`.
