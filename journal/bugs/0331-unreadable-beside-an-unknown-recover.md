# 0331: Unreadable replicas could come back beside a `recover` that nobody has heard of

**How it showed.** As [330](0330-an-unreadable-replica-missed-the-map.md), but the chosen node goes down before the map has its history. The two mended replicas save pushes, and give them up when it returns.

**Cause.** The roll call takes a node whose replica is given up for one that can save nothing. Since [300](0300-a-read-error-that-had-passed.md) that replica comes back by itself. It is [280](0280-a-forced-history-that-nobody-heard-of.md) by another way.

**Why it stayed open at first.** Such a record should be marked as retiring, and synced, before the new history begins. A roll call that is not forced has no step for that, so it changes the protocol.

**Test.** `unreadable_replicas_save_nothing_beside_a_new_history_that_nobody_has_heard_of`. The fix is in [360](../decisions/0360-every-recover-retires-first.md).
