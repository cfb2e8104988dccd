# 5110: A rare table made `resume` discard all training since the checkpoint

**Found by** the tester of the PyTorch connector (L101).

**How it showed.** After a clean stop whose last step lacked one table, new writers' names took the rows from step 20 to 0. So did a kill during a push to a table that 40 steps had not used.

**Cause.** A table's lag was taken for half-pushed batches, within a window of 16 numbers.

**Fix.** Every numbered step advances all of the job's tables, so a lag is a fact ([5100](../decisions/5100-checkpoints-decide-from-recorded-runs.md)). The last step is completed by `close`, and by Ctrl-C in a `with` block, unless it had fewer blocks than the one before, or a gradient still waits. With the same writers, no width of the replay takes the rows back, so large strides between numbers do not either.

**Tests.** `test_new_writers_keep_the_rows_after_a_stop_whose_last_step_left_a_table_out`, `test_a_close_between_two_blocks_of_a_step_leaves_it_to_be_replayed`, `test_large_steps_between_numbers_do_not_take_the_rows_back`.
