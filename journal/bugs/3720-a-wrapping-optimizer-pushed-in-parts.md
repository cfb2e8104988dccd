# 3720: A wrapping optimizer pushed in parts

**Found by.** The tester of clients.

**How it showed.** With `ZeroRedundancyOptimizer`, two modules of one table made two pushes a step: one step of Adagrad moved a row to -1.707, and not to -1.
In an outage, the step of that or any other wrapper raised after dense layers had stepped, so its retry stepped them twice.

**Cause.** Each inner step pushed by itself, in the foreground. The outer step pushed the rest, and waited for its turn with a timeout.

**Fix.** Inner steps hand their gradients to the outermost watched step, which checks what can fail before it begins. It makes one push in the background, once all of
its modules have stepped or else at its end, and waits for its turn without a timeout. The call stack tells whether an outer step runs, since PyTorch has no hook for one that has raised.
TorchRec's wrappers stay as they were, since their steps can already be repeated.

**Tests.** `test_torch_rank_outages.py`, and the three tests of wrappers in `test_torch_retries.py`.

**Cost.** Errors of a wrapper's push come from a later call, as the docs already said.
