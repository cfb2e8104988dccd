# 0735: A test of read tokens raced with the catalog's own entry

**How it showed.** `a_read_token_writes_nothing_to_a_log` failed once, with one more entry in the catalog's log.

**Cause,** by reading. The catalog records how far a shard has got a moment after its first push, and the test began at once after one. Since [519](0519-a-reader-stopped-training.md) paces readers, it lasts long enough to meet that entry.

**Fix.** The test waits until the logs have been at rest for 3 s. Its requests are as they were, and it still allows no entry at all.

**Cost.** None.
