# 3481: A retry lost the dense gradients

**Found by.** The tester of the PyTorch layer.

**How it showed.** With `push_on_backward`, a `zero_grad()` between two calls of `progress` gave the batch to the rows alone.

**Cause.** The pipeline looked for cleared gradients only in modules that hold theirs.

**Fix.** When a step raises, the pipeline keeps all gradients, and puts them back for the retry. Running the pass again was rejected: one rank cannot do that alone.

**Cost.** A copy of the dense gradients, from a failure until its retry.

**Test.** `test_progress_keeps_its_batch`.
