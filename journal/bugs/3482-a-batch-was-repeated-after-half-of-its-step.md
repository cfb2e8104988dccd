# 3482: A batch was repeated after half of its step

**Found by.** The tester of the PyTorch layer.

**How it showed.** A loop that repeated its whole batch gave it twice to the first part of a `CombinedOptimizer`. One optimizer over two clients did the same.

**Cause.** A new backward pass erased the note of what had been pushed.

**Fix.** `HalfStep` refuses the next step if a module that was pushed has had another pass, unless a restore or a `resume` came between.

**Cost.** A loop that passes on to its next batch gets that error once too, since the two cannot be told apart.

**Test.** `test_a_batch_is_not_repeated_after_half_of_its_step`.
