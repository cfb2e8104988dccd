# 0185: Threads shared one batch number

**How it showed.** Two threads trained a table each through one writer. One's block ended during the other's, whose push then had
no number, and counted twice after a restart.

**Cause.** `client.batch` kept one number for the whole client.

**Fix.** Each thread has its own blocks. A pass that ends on a thread of autograd's takes the number of the thread that called
`backward()`, as [180](0180-a-flush-hid-another-threads-failure.md) finds it. If that could be any of several with different
numbers, the push is refused.

**Tests.** `test_threads_that_share_a_writer_keep_their_own_batch_numbers`.

**Cost.** A block no longer numbers what other threads push. They get a `ValueError` that says so.

**Attacked.** Tasks and generators of one thread still took each other's numbers ([260](0260-tasks-shared-one-batch-number.md)), and so
could threads with a GPU ([261](0261-a-pass-of-the-wrong-thread.md)).
