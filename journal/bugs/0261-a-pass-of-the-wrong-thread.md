# 0261: A backward pass was taken for another thread's

**How it showed.** One thread ran `backward()` in batch 3 on lookups of another, which was in a `backward()` of batch 9 just then.
The push had the number 9. And a lookup in a reentrant checkpoint was refused for having no number, though it was in a block. Both
need a pass that ends on a thread of autograd's, as with a GPU.

**Cause.** Of the threads in `backward()`, [180](0180-a-flush-hid-another-threads-failure.md) took the one that had made the lookups.
That may be the wrong one, or autograd's own.

**Fix.** It takes the one whose graph has the pass's node, and never a thread of autograd's. Also, the collector is off while the
threads' frames are listed. Before Python 3.11.9 a collection there can hang the process (CPython's issue 106883), and with a GPU
they are listed at each step. That hang was not seen here.

**Tests.** `test_a_pass_takes_no_number_from_another_thread_that_is_in_backward`,
`test_a_pass_within_a_pass_has_the_number_of_the_outer`, which gets a real thread of autograd's on a CPU by nesting 70 deep, and
`test_no_collection_begins_while_the_threads_are_listed`. They run on a GPU if there is one. Planted: `number-of-another-thread`.

**Cost.** While several threads are in `backward()`, each pass walks their graphs. If it is also that of a reentrant checkpoint, and
their numbers differ, its push is refused.

**Attacked.** A second reader read it and ran its tests on a busy machine, without a GPU, and found nothing.
