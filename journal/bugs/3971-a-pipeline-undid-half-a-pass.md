# 3971: A pipeline undid half of a pass

**Found by.** The tester of the fix for 3821.

**How it showed.** A layer filled a buffer once, under a Python flag, and the model raised later in that pass. The buffer went back and the flag did not,
so the model trained wrongly from then on. A buffer that had been resized in place broke the comparison with its copy.

**Cause.** The pipeline took a layer's buffers for all of its state.

**Fix.** It puts back only the statistics of PyTorch's own BatchNorm and InstanceNorm, for which that is true. If any other buffer has changed, or a lazy one
was filled, it leaves all as they are, and refuses to repeat the batch. Putting attributes back too would miss a flag in a list, a closure or another object.

**Tests.** `test_torch_changed_buffers.py`.

**Cost.** A model with an observer, a spectral norm or a counter in a buffer needs `reset()` after it has raised half way. An outage causes that only if `ids` leaves out a lookup.
