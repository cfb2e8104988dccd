# 3168: Prefetched rows lacked many steps

**Found by.** The tester of the PyTorch layer.

**How it showed.** With several steps for each batch, lookups lacked up to 15 saved steps.

**Cause.** The rows' age was guessed from the count of IDs served.

**Fix.** The thread's pushes to each table are counted, and rows that lack more than `depth` are not used.

**Cost.** Such loops wait for their pulls.

**Test.** `test_rows_lack_one_step_however_many_a_batch_takes`.
