# 4071: A repeated batch counted twice in buffers

**Found by.** The tester of clients.

**How it showed.** A count in a buffer was 4 after three batches of a pipeline, if `backward()` had raised, or the buffer had been `None`.

**Cause.** Only an error in the forward pass was undone, and `named_buffers` leaves out those that are `None`.

**Fix.** The same rule now covers `backward()`. A buffer that has appeared counts as changed, so the batch is refused.

**Tests.** `test_a_pass_is_undone_if_its_backward_raises`, `test_a_batch_counts_once_in_a_buffer_that_was_none`.

**Still open.** A buffer of over 65,536 elements is not copied, and a write through `.data` leaves its version as it is. Seeing that would take a read of all such buffers
in each step. Refusing whenever there is one would stop models whose large buffers are constant. `test_a_batch_counts_once_in_a_large_buffer` is expected to fail.
