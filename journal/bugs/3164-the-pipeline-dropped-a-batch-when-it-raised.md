# 3164: The pipeline dropped a batch when it raised

**Found by.** The tester of the PyTorch layer.

**How it showed.** After an outage and a restart, some batches counted twice and others never.

**Cause.** `progress` took the batch off before its step, and an error of the loader dropped what was read ahead.

**Fix.** A batch stays until its step returns. Once its backward pass has ended, only the pushes and the step are repeated.

**Cost.** A loop that wants to pass a bad batch must call `reset`.

**Test.** `test_progress_keeps_its_batch`.
