# 3069: A rate that timed out overruled the next

**Found by** the tester of leads. Pushes got the rate of a call that had raised.

**Cause.** Its request stayed valid, and was taken for another client's.

**Fix.** The client remembers the version that is in doubt, and its next call gets past that.

**Test.** `test_calls_that_time_out_undo_no_later_one` in `tests/test_table_races.py`.
