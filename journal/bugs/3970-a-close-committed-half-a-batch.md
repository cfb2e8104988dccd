# 3970: A close committed half of a batch

**Found by.** The tester of the fix for 3820.

**How it showed.** A wrapping optimizer raised between two modules of one table, and the writer ended by `finally: client.close()`.
Its restart skipped the batch, so the second module's rows never got it.

**Cause.** Since 3820, `flush` and `close` pushed the half that had stepped, under the batch's number.

**Fix.** That rule is deleted. The half is pushed only when the loop repeats the step or goes on to a later batch. Until then, the position asks for the whole batch.
Leaving the push out only while the error propagates would miss a program that catches Ctrl-C and then closes.

**Tests.** `test_a_batch_is_whole_after_a_restart`. It replaces the cases `flush` and `close` of `test_a_writer_keeps_the_inner_step_however_it_goes_on`, which demanded the half.

**Cost.** If a writer ignores such an error in its last batch and never replays it, the shared table gets none of that batch, though some dense layers have stepped.
