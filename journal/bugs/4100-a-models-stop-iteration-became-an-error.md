# 4100: A model's `StopIteration` became an error

**Found by.** The tester of the PyTorch fixes.

**How it showed.** A model that read a second iterator could no longer end a pipeline's loop: `progress` raised `RuntimeError`. It was never released.

**Cause.** [4071](4071-a-repeated-batch-counted-twice-in-buffers.md) moved the call of the model into a generator, where Python replaces that exception.

**Fix.** The model is called in the block of the context manager.

**Test.** `test_a_model_can_end_the_loop`.
