# 0662: A save removed the dense half of a snapshot that was then finished

**How it showed.** The ranks lost each other just after the cut, and each still wrote its part. `load` then missed the dense half, and `save` refused the name as finished.

**Cause.** Since [612](0612-a-failed-save-kept-its-name.md), rank 0 removed that half after any error.

**Fix.** It does so only if its own part will never be written.

**Cost.** The half stays if only another rank's cut has failed.

**Test.** `test_a_snapshot_that_gets_finished_keeps_its_dense_half`.

**Attacked.** A further reader read the change, and found nothing.
