# 3363: A large pull with a prefixed read token was never answered

**Found** by the tester of guards, with 300,000 IDs on a node of 128 MiB.

**Cause.** The node had put a marker in place of the keys. The check of the prefix read that as a table from the future, and declined for ever.

**Fix.** Such a pull passes, since it has no keys left. Its shard says that it is too large, and the client asks in slices.
**Test:** `test_a_teams_reader_gets_a_pull_that_is_too_large_for_one_request`.
