# 3163: A detached feature counted as trained

**Found by.** The tester of the PyTorch layer.

**How it showed.** `load` undid another job's push to a table that a collection only read.

**Cause.** One flag stood for all of a module's tables.

**Fix.** `Trained` keeps it for each table. A detached pooled feature gets zeros, so a table that has had only zeros while others had more is only read.

**Cost.** A collection scans its gradients, and so waits for a GPU, until each table has had one that is not zero.

**Test.** `test_a_table_whose_feature_is_detached_is_only_read`.
