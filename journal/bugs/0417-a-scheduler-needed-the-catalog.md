# 0417: With a scheduler, training stopped when only the catalog was down

**How it showed.** `step()` raised "the catalog is unavailable" while the row's shard served.

**Cause.** The push waited for a `set_lr`.

**Fix.** The factor [travels with the push](0415-a-schedule-trusted-its-memory.md).

**Cost.** None beyond that.

**Test.** `test_a_worker_with_a_scheduler_goes_on_without_the_catalog`.

**Attacked.** By reading only. Nothing came of it.
