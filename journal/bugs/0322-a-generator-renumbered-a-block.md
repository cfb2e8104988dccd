# 0322: A suspended generator renumbered the block that had started it

**How it showed.** In `client.batch(3)`, a generator was started that yields in `client.batch(9)`. The next `backward()` pushed as batch 9. And a block inside a `contextmanager` that wraps another block was refused.

**Cause.** [260](0260-tasks-shared-one-batch-number.md) took a block that was entered under another for nested, even once its generator was suspended. It also took a wrapper's frame for that of the `with` statement.

**Fix.** A block hides no other while its generator is suspended, so that push is refused. A wrapper's block belongs to the frame that uses the wrapper.

**Tests.** `test_a_suspended_generator_does_not_renumber_the_block_that_has_started_it`, `test_a_context_manager_that_wraps_a_block_nests_as_the_block_does`.

**Cost.** A loop over such a generator, inside a block with another number, is now refused.

**Attacked.** A second reader entered the block through a function, which still renumbered: see [341](0341-a-block-entered-by-a-function.md).
