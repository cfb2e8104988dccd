# 5231: A batch that was read ahead still counted twice (W112)

**Found by** the tester of the trainers' fixes.

**How it showed.** After a rollback of at most `depth` steps, with a `DataLoader` that has persistent workers, or in any loop without numbers.

**Cause.** The fix of [5213](5213-a-batch-read-ahead-counted-twice.md) compared a step's number with where the job was when the batch was read, took the same iterator object for one that had not moved, and in doubt trained the batch.

**Fix.** In doubt the step now raises. It goes on only if its number is past both the last push before the job went back and the step that it went to. The pipeline drops its batches for another iterator, or for one whose `_num_yielded` shows that it has begun again. It keeps its own note of each batch, which outlasts an error of the loader. Always dropping such batches would need no refusal, but a live stream would lose them in silence. The cost is that a loop without numbers must open its iterator anew after a rollback.

**Test.** `tests/pytorch/test_torch_read_ahead.py`.
