# 5132: A job with `offsets` went back after any `recover` or restore

**Found by** the review of known issues (K65).

**How it showed.** A `recover` that had lost nothing discarded all training since the checkpoint.

**Cause.** The log could not show that it was complete.

**Fix.** [Receipts](../decisions/5101-receipts-for-offsets.md) show it.

**Tests.** `test_a_recovery_that_loses_nothing_and_a_split_leave_the_rows`, `test_after_a_restore`.
