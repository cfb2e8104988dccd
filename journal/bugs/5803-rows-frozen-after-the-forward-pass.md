# 5803: Rows that were frozen after the forward pass got that gradient

**Found by** the second tester of the clients.

**How it showed.** One lookup served two losses, and the module was frozen for the first one's `backward()`. `nn.Embedding` ended at -1, and the table at -101.

**Cause.** PyTorch drops the gradient of a leaf that no longer requires one, but still runs its post-accumulate hook. We took the hook for proof that the gradient had been accumulated.

**Fix.** The hook drops what has arrived unless the stand-in requires a gradient. All modules and both modes go through it.

**Test.** `test_rows_that_are_frozen_after_their_lookup_get_no_gradient` in `tests/pytorch/test_torch_loop.py`.
