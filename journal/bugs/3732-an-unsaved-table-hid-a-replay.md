# 3732: An unsaved table hid a replay

**Found by.** The tester of the PyTorch fixes.

**How it showed.** After a load inside `keep_rows()`, `save` accepted rows of a later step, if the writer had also pushed to a table outside the checkpoint.

**Cause.** A table without a push since the load took the position of the other tables, which was from before the load.

**Fix.** It takes only the batches that were pushed since the last load.

**Tests.** `test_a_table_outside_the_checkpoint_does_not_hide_a_replay`.

**Cost.** None.
