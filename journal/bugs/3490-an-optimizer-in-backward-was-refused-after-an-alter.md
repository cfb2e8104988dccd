# 3490: An optimizer in backward was refused after an alter

**Found by.** The tester who followed the manual.

**How it showed.** An unchanged job raised at its next start.

**Cause.** Its settings were compared with the altered ones.

**Fix.** After an `alter` of the optimizer only its kind is compared, as in `Client.table`.

**Cost.** None.

**Test.** `test_a_job_restarts_after_its_tables_rate_was_altered`.
