# 5126: After a quiet stream, a job with `offsets` could not restart

**Found by** the tester of the PyTorch connector (H130).

**How it showed.** After 520 steps without samples, `resume` returned 5, and `offsets(5)` raised.

**Cause.** Steps without a gradient did not move the position, and their empty ranges filled the ring of 512.

**Fix.** Such steps advance the tables, and a range that takes nothing is not logged.

**Tests.** `test_a_resume_after_a_quiet_stream_goes_on_from_its_last_step`.
