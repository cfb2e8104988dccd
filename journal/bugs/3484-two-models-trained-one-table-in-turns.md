# 3484: Two models trained one table in turns

**Found by.** Its author, in entry 1332.

**How it showed.** Two models of the same TorchRec configs shared their rows in silence.

**Cause.** Only collections that one backward pass reached were compared.

**Fix.** In a process, one living collection trains a configured table. `load` hands it over, and so does closing the client.

**Cost.** Threads that are meant to share rows must share the collection, or build theirs from the tables.

**Test.** `test_two_models_do_not_train_one_table_in_turns`.
