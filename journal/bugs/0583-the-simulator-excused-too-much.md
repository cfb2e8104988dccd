# 0583: `--lasting` excused too much after a removal

**How it showed.** In review of [480](0480-a-dead-voter-and-a-reboot.md). Once any voter had been removed and any group had no sound majority, for whatever reason, the run dealt no more faults and watched no shard.
And no node was wiped or rebooted before its lasting fault while a group might have two voters, so nothing judged what that does.

**Fix.** All faults are dealt again, and the watch runs its full time. A shard is excused from serving only while it has no sound majority and lacks a sound node that was given up during an outage of its own.
Any other group that ends without a sound majority fails the run. If the loss of one of two voters needs `recover`, `status` must name it, and it must lose nothing.

**Cost.** None.

**Test.** The first 1,000 seeds of `--lasting` pass, with 186, 243 and 986 among them. None of them needs `recover` any more, so that case has a story: `recover_loses_nothing_where_one_of_two_voters_is_wiped`.

**Attacked.** The replacement is stricter than what it replaced, but one excuse was still too wide: see [711](0711-an-excuse-for-the-wrong-group.md). And seed 1519 showed a case that it left out: [712](0712-one-of-two-voters-in-memory-mode.md).
