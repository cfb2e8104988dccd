# 0626: A block in a suspended generator numbered pushes that had none

**How it showed.** A loop over a generator that yields inside `client.batch(9)` was left early. A later push without a block passed for batch 9, so a restart skipped the batches before that.

**Cause.** The block stays open while its generator is suspended, and [nothing tells](0323-four-cases-that-stay-open.md) the loop's body from what comes after it.

**Fix.** Both are refused, before any push, with a message that says to enter the block in the loop. A function with `contextmanager` still works.

**Cost.** A loop over such a generator worked in 0.2.0, though no document offered it, and must now be changed.

**Test.** `test_a_push_without_a_block_takes_no_number_from_a_generator`.

**Attacked.** By reading, and by running its tests again. Nothing was found.
