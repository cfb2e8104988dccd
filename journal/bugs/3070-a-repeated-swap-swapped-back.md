# 3070: A repeated swap swapped back

**Found by** the tester of leads. A swap timed out, and trying again as advised undid it.

**Cause.** The second call looked the names up anew.

**Fix.** The client remembers which tables an unfinished rename meant, and the same call completes it. A new process cannot know, so the command's error only says to look first.

**Test.** `test_calls_that_time_out_undo_no_later_one` in `tests/test_table_races.py`.
