# 0184: A push just after its `client.batch` block had no number

**How it showed.** `attach` was added to a loop whose block held only `backward()`. No push had a number, `resume` said 0 for
ever, and three batches in two lives gave -6 instead of -3.

**Cause.** The number is read when the push is made, and none was taken for a push that wants none.

**Fix.** Once a client has had a block, a push of PyTorch's outside one raises `ValueError` and is not sent (`_batches.py`). So
does one to a table that was given to `resume`, which catches a push that comes before the first block.

**Tests.** `test_a_batch_whose_backward_is_in_the_block_counts_once`,
`test_a_push_to_a_table_that_was_resumed_needs_a_number_from_the_first`. Planted: `batch-without-number`.

**Cost.** A program that wants both kinds of push from PyTorch needs two clients.
