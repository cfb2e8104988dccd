# 4621: Three failures that were the checks' own

**A demotion that the fault model did not see.** In seed 307 of `--alterations`, a leader logged the demotion of a silent voter. Two milliseconds later, before the entry was sent,
the other voter lost its log. That is the documented pair of faults that needs `recover`. The simulator means to leave it out, but learned of a change of members only from messages.
It now also sees the write. A loss that falls between a trial and the proposal can still be dealt.

**An alarm for a damaged seal.** In seed 1549, and likewise in 171 of `--writers`, a checkpoint was begun at entry 3.33, and sealed at 4.34 after an election. The seal was then damaged.
Other pieces have only an index, so the node asked the members for entry 3.34, which never existed, and raised the alarm.
We could take the term from the log beside the checkpoint. But after a rollback that log may be of another line, and a wrong guess would erase pushes, where this one costs a `purge`.
So the product stays, and the simulator expects an alarm where its own fault has changed what a checkpoint says of its last leader.

**A drain on stale sizes.** `test_a_node_with_a_full_disk_can_be_replaced_by_its_like` drained a node 0.2 s after another had handed a replica over. The log shows that the other's disk had room again,
but the catalog refused, as it does for a node whose last announcement has no free byte. We did not reproduce it. The test now waits until the catalog has heard the sizes.
