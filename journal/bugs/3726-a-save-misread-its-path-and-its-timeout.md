# 3726: A save misread its path and its timeout

**Found by.** The tester of clients, by reading.

**How it showed.** `save` to `~/x` or `a::b` raised `FileNotFoundError`. Both `save` and `load` could wait two minutes for the catalog, whatever their timeout.

**Cause.** fsspec expands `~` and splits at `::`, while PyTorch and snapshots do not. Three calls of `names_of` were given no timeout.

**Fix.** A local path is taken literally everywhere, and the timeout is passed on.

**Tests.** `test_torch_checkpoint_arguments.py`.

**Cost.** None.
