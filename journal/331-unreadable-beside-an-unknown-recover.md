# 331: Open: unreadable replicas can come back beside a `recover` that nobody has heard of

**How it showed.** As [330](330-an-unreadable-replica-missed-the-map.md), but the chosen node goes down before the map has its history. The two mended replicas save pushes, and give them up when it returns.

**Cause.** The roll call takes a node whose replica is given up for one that can save nothing. Since [300](300-a-read-error-that-had-passed.md) that replica comes back by itself. It is [280](280-a-forced-history-that-nobody-heard-of.md) by another way.

**Why it is open.** There was no time to finish a fix. Such a record should be marked as retiring, and synced, before the new history begins. A roll call that is not forced has no step for that, so it changes the protocol.

**Test.** `unreadable_replicas_save_nothing_beside_a_new_history_that_nobody_has_heard_of`, expected to fail.

**Tried since.** A second round of the roll call, in which each node that could still save a push retires, or marks its record so, and syncs that. On a full disk that write must not keep the store from clearing the log
([292](292-a-kept-log-filled-the-disk-for-good.md)). With both, and a second `recover` at the story's end, all stories and seeds passed. There was no time to repeat that on the final tree, so the change is not in it.
