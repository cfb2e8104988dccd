# 3171: A save through another client mixed two steps

**Found by.** The tester who followed up leads.

**How it showed.** A checkpoint had a step in its dense layers and not in its rows.

**Cause.** `save` flushed only the client that it was given.

**Fix.** `save` flushes, and `load` settles and renews, every client of the model in that cluster.

**Cost.** None.

**Test.** `test_a_save_through_another_client_waits_for_the_models_pushes`.
