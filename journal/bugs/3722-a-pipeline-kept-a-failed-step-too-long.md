# 3722: A pipeline kept a failed step too long

**Found by.** The tester of clients.

**How it showed.** After half of a step and `reset()`, each later `progress` raised. After a failed step and a load inside `keep_rows()`, the loaded layers got the old layers' gradients.

**Cause.** Only a restore or a `resume` ended the record of half a step, and only a restore ended the kept gradients.

**Fix.** `reset()` ends the first. After any load the batch is computed again, unless some rows have had it: then `progress` raises, and asks for `reset()`.

**Tests.** `test_a_pipeline_trains_on_after_reset` and `test_a_load_of_the_dense_layers_ends_the_gradients_of_a_failed_step`.

**Cost.** None.
