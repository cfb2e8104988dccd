# 3841: A huge deletion that was in doubt was applied in part

**Found by** the developer who fixed [3372](3372-a-deletion-was-applied-in-part.md).

**How it showed.** A client deleted four million IDs on nodes of 64 MiB, and was closed when the first row had gone. The other rows stayed.

**Cause.** A deletion still went in pieces if it was over half the largest push, or if a full node had refused it.

**Fix.** It is always one push, with its IDs packed if it is large ([3840](../decisions/3840-a-deletion-is-one-push.md)). A shard that cannot take it refuses all of it, and says to split the call. A follower splits its own deletions, so that a full destination takes them.

**Cost.** A deletion whose packed part exceeds the largest push, or the room of a full node, must now be split by its caller. With hashed IDs on full nodes of 64 MiB, that can start at about 700,000 in a call, and at a quarter of that with one shard. Until an upgrade is finalized, each ID takes eight bytes ([3960](3960-deletions-were-refused-during-an-upgrade.md)). A shard's part of over 33 million IDs was always refused.

**Test.** `tests/test_large_deletions.py`, those of `table/src/packed.rs`, and `rows_counts_cuts_changes_and_copies_are_as_after_small_deletions`.
