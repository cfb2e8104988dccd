# 3485: A rare feature counted as only read

**Found by.** The tester of the clients.

**How it showed.** A job could not load its own checkpoint if a feature had had no IDs before the save.

**Cause.** A lookup marked all of a collection's tables as read.

**Fix.** A table is read once it has had IDs.

**Cost.** A detached feature that has had no IDs counts as trained, like a module that was never called.

**Test.** `test_a_feature_that_has_had_no_ids_is_not_only_read`.
