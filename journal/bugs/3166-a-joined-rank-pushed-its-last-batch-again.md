# 3166: A joined rank pushed its last batch again

**Found by.** The tester of the PyTorch layer.

**How it showed.** With ZeRO in a `Join`, a row ended at -505 and not at -105.

**Cause.** ZeRO steps on a rank that has run out, which still held its gradients.

**Fix.** `_joins.py` notes when a `Join` is entered and left, and no step pushes while a rank shadows the others. Going by `is_pushed` was rejected, since a skipped last batch would still be pushed. Clipping now works after a `Join`, and `divide_by_initial_world_size=False`, which gave the rows too little, needs a `gradient_scale`.

**Cost.** None.

**Test.** `test_a_rank_that_has_run_out_of_batches_pushes_no_more`.
