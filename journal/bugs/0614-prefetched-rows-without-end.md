# 0614: `prefetch` served old rows without end, and overwritten batches

**How it showed.** A loop took three batches with `next`, flushed and evaluated, and read 0 instead of -3. With a loader that fills one buffer again, four batches moved their rows by 0, -1, -1 and -2.

**Cause.** A batch's rows served until the generator went on. And the next batch is fetched before this one is yielded.

**Fix.** The rows end when the module changes between `train()` and `eval()`, and when their table is restored. They also wear out: once they have served as many IDs as were named, they serve only lookups that train, and those up to four times as many.
To end them at once was tried, but a step may look its batch up twice. A loader that overwrites a waiting batch is refused. That is seen by the versions of shared tensors, and by a copy of the IDs.

**Cost.** One copy and one comparison of a batch's IDs on the host.

**Test.** `test_lookups_after_training_are_fresh`, `test_prefetch_serves_a_loader_that_fills_one_buffer_again`, and the three that follow them.

**Attacked.** Run with repeated batches, arrays and computed IDs: [664](0664-what-prefetch-took-for-overwriting.md).

**Reverted.** With rows that never end and no look at the buffers, all five tests fail, but for their controls.
