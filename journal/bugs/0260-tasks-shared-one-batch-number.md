# 0260: Tasks of one thread shared a batch number

**How it showed.** Two tasks of asyncio waited in blocks of `client.batch`, with the numbers 3 and 9. The first then pushed as batch
9, and so did a third that had no block. Generators that took turns did the same.

**Cause.** [185](0185-threads-shared-one-batch-number.md) gave a push the number of its thread's newest block, as if blocks were
always nested.

**Fix.** A block belongs to its task too. A context variable would not reach a GPU's autograd thread with every PyTorch, but any
thread can ask a loop which task it runs. A block also notes which others it is truly nested in, by their frames. If several numbers
remain, the push is refused.

**Tests.** `test_tasks_that_share_a_thread_keep_their_own_batch_numbers`,
`test_blocks_may_be_nested_and_those_that_take_turns_are_refused`. Planted: `number-of-another-task`.

**Cost.** A task that is started in a task's block needs a block of its own, or gets a `ValueError`. Entering a block walks the
stack. A block that a generator holds open while it is suspended still numbers its thread's pushes, since a context manager that wraps
`client.batch` is just that.

**Attacked.** A second reader mixed blocks with generators and wrappers, and found [322](0322-a-generator-renumbered-a-block.md).
