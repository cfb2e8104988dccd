# 3169: Prefetch missed reused lengths and weights

**Found by.** The tester of the PyTorch layer.

**How it showed.** A batch was pooled with the next one's lengths or weights.

**Cause.** Only a jagged tensor's values were watched.

**Fix.** All of its tensors are.

**Cost.** A checksum of each.

**Test.** `test_any_reused_part_of_a_jagged_tensor_is_refused`.
