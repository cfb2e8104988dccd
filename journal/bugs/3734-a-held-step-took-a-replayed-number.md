# 3734: A held inner step took the number of a replayed batch

**Found by** the tester of the last fixes.

**How it showed.** A wrapper raised between two modules of one table. After `resume`, the second module never got that batch.

**Cause.** The next step pushed the held half under the batch's number.

**Fix.** A numbered half is dropped if its table has been resumed since.

**Test.** `test_a_batch_is_whole_after_its_replay`.
