# 2300: A batch that was overwritten past its start

**Problem.** `prefetch` copied the first elements of each tensor to notice a loader that reuses its buffers. A loader that began to overwrite only
the ends gave one batch the next one's features, with no error ([1930](../reviews/1930-checking-the-rebuilt-step.md)). We had assumed that an exact check needs a copy of each batch.

**Fix.** A hash needs no copy. Each tensor is now hashed whole with XXH3, where it lies. That also removed the rules for the sample's size, and the exception for IDs.
Only the first 2^26 elements of a tensor count, since a larger one is a data set that every batch refers to.

**Cost.** These are the training thread's milliseconds for the check alone, with 600,000 IDs, offsets and 16,384 × 13 features. Each is the median of 60 batches, in two runs on a busy machine.

| tables | a copy of the IDs and samples | a hash of all |
|--:|---|---|
| 1 | 0.55, 1.11 | 0.53, 0.68 |
| 26 | 0.81, 1.05 | 0.89, 1.07 |
| 200 | 3.6, 4.4 | 3.9, 4.2 |

Walking every batch a second time, in case the loop had changed it, took 5.7 ms with 200 tables. So that is still done only for a batch that shares memory with an earlier one.
