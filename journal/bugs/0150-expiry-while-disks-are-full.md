# 0150: A row expired while its push waited for full disks

**How it showed.** With `expire_after=8`, a push of 100 was saved. The disks filled, and 3 s later a push of 1 came and waited. Once there
was room again, the row was 1.

**Cause.** The leader noted a declined push only on some paths, and not when it declined for disk trouble, a stop or a claim. It also proposed
a sweep each second, committed or not. They all committed when the disks returned, ahead of the push.

**Fix.** Every push that a leader declines goes through `put_off`, which holds up the age. So does the opening of a session, for which a push
waits. And a second is counted only once the one before it has been applied, which covers any other way of waiting for the log.

**Tests.** `test_a_row_does_not_expire_while_its_push_waits_for_full_disks`, the story `a_row_outlives_a_leader_that_declines_its_pushes`, and
`a_second_is_counted_once_the_one_before_is_applied`.

**Cost.** A shard whose commits take over a second expires its rows later. A client that is declined and never returns holds the age up for 12 s.

**Attacked.** A change of leader while the client pauses still cost the row ([290](0290-a-new-leader-and-pushes-that-wait.md)). The test differs from the one that first showed the bug only in that it repeats a remount which the kernel refuses.
