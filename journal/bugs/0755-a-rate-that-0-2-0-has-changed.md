# 0755: A rate that a schedule of 0.2.0 had left in a table counted twice

**How it showed.** See [560](0560-open-a-rate-that-an-old-schedule-left.md): after an upgrade, a bare restore or a warm restart, the rows moved 100 times too little.

**Cause.** 0.2.0's schedules made the same request as a user's `set_lr`, and nothing told such a rate from one that was set since. [420](0420-a-schedule-in-an-old-checkpoint.md) guessed, and only after `load`.

**Fix.** A `Rate` says whether a user has chosen it since 0.2.0. That is the sign of its float in requests, logs and checkpoints, so their layout stays and each replica reads an old entry alike. Manifests have `lr_is_chosen`,
so the mark, and its lack, go through snapshots and exports. An attached step raises before its push if a table's rate is neither chosen nor the one it was created with, and names both ways on. One `set_lr` by anybody ends that, also with the same value.
The guess of 420 and [557](0557-an-old-checkpoint-saved-again.md) is gone. It also undid the user's own rate in a job that had `schedule=False`.

**Cost.** One `set_lr` for each such table, also where the rate was the user's, and now also after `load`. A worker that had opened the table before asks the catalog once. 0.2.0 cannot read a manifest with the new key.

**Left open, and since mended by [876](0876-a-shard-refuses-a-factor-on-an-old-rate.md).** While the catalog has no leader, a worker opens a table by a node's map. If that lacks every change of the rate, the worker sees no reason to raise. The new test showed it, in half of its runs on a busy machine,
by killing the node just after the only change. To ask the catalog before the first step would break the promise that new workers do without it. The shard could refuse instead, if a push said that it is an attached one. That was not tried.
`test_an_old_rate_is_noticed_though_the_nodes_map_lacks_it` keeps that history as an expected failure, and the other test now waits for the catalog, as the steps of an upgrade do.

**Test.** `test_a_rate_that_an_old_schedule_left_is_not_taken_for_the_users` was replaced. It stood in for 0.2.0 with today's `set_lr`, whose rate must be kept. It now sends the bytes that 0.2.0 sent, and accepts only a refusal and then the right step.
It takes the place of the three tests of the guess too, one of which demanded this bug: the same history as the warm restart, with the rate kept. Planted: `old-rate-is-trusted`.

**Attacked.** By running the real 0.2.0 with schedules that ended at 0.01, 1, 0 and -0, and then an upgrade after a kill and after a stop, `load`, an import, `set_lr`, a restart and `verify`. By reading, every use of a rate: none sees the sign.
It found [877](0877-an-imported-rate-passed-for-an-old-one.md) and [881](0881-a-rate-of-minus-zero.md), and [876](0876-a-shard-refuses-a-factor-on-an-old-rate.md) mends what was open.
A negative rate in a log of 0.2.0, which its replicas ignored, would now be applied. Only a request by hand could have put one there.
A second reader found the new test stricter than the one it replaced, which accepted any refusal and whose `set_lr` is now by definition the user's. The three removed tests held the guess in place. What they guarded besides, that the mark outlives a second save and that a new rate is kept, is in the new one.
