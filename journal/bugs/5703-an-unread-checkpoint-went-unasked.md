# 5703: In memory mode, a dismissed replica took an older, unread checkpoint with it (K7)

**Found by** reading, in [4670](../reviews/4670-a-second-reading-of-the-line-the-grants-and-the-tree.md).

**How it showed.** It had never been run. A checkpoint could not be read, a new replica took its place without room for one of its own, and was then replaced. The node deleted the file, though no voter had a checkpoint.

**Cause.** The failed read was forgotten with the old log, so the node believed that it had no file.

**Fix.** The node remembers such a file until it is replaced, and asks the members before it deletes it, as for any other checkpoint in memory mode.

**Test.** `a_checkpoint_that_could_not_be_read_is_kept_until_a_successor_has_one`.
