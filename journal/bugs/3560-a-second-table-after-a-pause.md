# 3560: A step's second table was rounded for a former wire

**Found by** the tester of limits, in the fix of 3365.

**How it showed.** A table went from int8 to float32. An idle worker pushed to another table and then to this one, and its push was rounded.

**Cause.** The first call ended the pause, though it had no table that rounds and so asked nothing.

**Fix.** The doubt lasts until the wires have been renewed.

**Test.** `test_a_worker_of_two_tables_rounds_nothing_for_a_former_wire`.
