# 5201: Lightning's second checkpoint of a step held the first one's rows (L109)

**Found by** the tester of the PyTorch connector.

**How it showed.** Rows that were loaded or deleted between `fit` and `save_checkpoint` were not in that checkpoint.

**Cause.** A snapshot was reused until the next training batch, as if only training changed rows.

**Fix.** Each file gets a snapshot. "Best" and "last" of one step now cost two.

**Test.** `test_each_file_of_a_step_has_the_rows_of_its_time_even_if_it_is_moved` in `tests/pytorch/test_lightning_checkpoints.py`.
