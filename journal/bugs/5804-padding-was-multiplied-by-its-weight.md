# 5804: From 1,024 IDs on, a NaN weight of padding made the bag NaN

**Found by** the second tester of the clients.

**How it showed.** With `mode="sum"`, `padding_idx` and weights that were NaN or -inf at the padded places, a large training batch gave NaN. PyTorch and smaller batches did not.

**Cause.** The path for large lookups left the padding in the sum, and relied on its row being zeros. Zero times NaN is NaN.

**Fix.** That path sets the weights of padding to zero, for the forward and the backward pass. No other path multiplies padding.

**Test.** `test_a_large_lookup_ignores_the_weight_of_padding` in `tests/pytorch/test_torch_layouts.py`.
