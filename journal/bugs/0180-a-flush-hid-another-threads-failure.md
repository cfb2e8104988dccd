# 0180: A flush hid another thread's failed push

**How it showed.** Two threads shared a client. Each pushed and flushed, and both pushes were refused. One `flush` raised, and the
other returned, so its thread would have recorded its offset.

**Cause.** The client had one list of failures, and the first flush to wake took all of it.

**Fix.** A push is made on behalf of a *caller*, which in Python is a thread (`socket/failures.rs`, `_callers.py`). A failure is
reported by the first flush, by those that were waiting then, and by its maker's next, whenever that is. `resume` answers for
failed batches only to its own thread. A push in the background is made on behalf of the thread that started it. With a GPU a
backward pass ends on a thread of autograd's, so `torch/_makers.py` looks which thread is inside `backward()`, and of several
takes the one that made the lookups. A call that timed out behind a push in the background used to take the failures too, and no
longer does.

Telling every thread of every failure would need no makers. But a pool's new thread would hear of failures that were dealt with
long ago, and its program would push them again.

**Tests.** `test_no_flush_returns_though_a_push_that_it_waited_for_has_failed`,
`test_a_thread_is_told_of_its_failed_push_after_another_has_been`, `test_a_refused_push_is_of_the_thread_that_called_backward`.
The last stages autograd's thread on a CPU; none of this has run on a GPU. Planted: `flush-hides-failure`, `push-changes-maker`.

**Cost.** A failure can be raised in several threads. At most 1,024 are kept, and beyond that they are merged. Each push makes one
more call into Python, which was not measured.

**Attacked.** A second reader found that a pass could be taken for the wrong thread's, which is
[261](0261-a-pass-of-the-wrong-thread.md). Threads are known by their objects, so an ID that is used again hides no failure.
