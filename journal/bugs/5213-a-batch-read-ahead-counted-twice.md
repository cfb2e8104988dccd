# 5213: After a rollback, a batch that was read ahead counted twice (W112)

**Found by** the tester of outside libraries.

**How it showed.** After a rollback from step 8 to 4, `TrainPipeline` trained batch 8 first, though it was given an iterator that began at 4.

**Cause.** The pipeline keeps its batches across iterators, for the end of an epoch. `prefetch` did the same for a stream that was moved back under it.

**Fix.** Each batch notes where the job was when it was read. After a restore or a resume, a new iterator replaces such batches. With the old iterator, dropping them would lose samples of a job that skips the bad data, and keeping them is wrong for one that repeats it. The step's number tells which it is, so a step raises if the number has gone back. Without numbers nothing tells, and the batches are kept.

**Test.** `tests/pytorch/test_torch_read_ahead.py`.
