# 1221: Open: a forced `recover` of a shard that still serves can lose its last pushes

**How it shows.** In the [last check](../reviews/1220-the-last-checks.md), `recover-chosen-crashes` gave up 152 parts of acknowledged pushes, though no disk was harmed. The checker excuses that, since the plan warns of it and the workers are told.
Eight further runs gave up 42, 267 and six times none. A warning is no fix, so it is listed. The pushes of those runs were not traced one by one; the story shows one way to lose them.

**Cause.** The plan chooses a replica, and the shard goes on until the [roll call](0280-a-forced-history-that-nobody-heard-of.md) has stopped the others. If the chosen one lags then, the new history lacks what they have saved without it.
The documents of 0.2.0 also let `--force` give up all replicas but one.

**Fix.** None was tried, for lack of time. One seems possible: a voter that retires could name its last entry, and the chosen node refuse if it lacks that. The next plan would choose among replicas that no longer move. That changes the protocol.
What the chosen node has heard in statuses would not do, since the last of them may be late or lost.

**Test.** `a_forced_order_keeps_the_pushes_that_its_node_has_missed_since_the_plan`, expected to fail.

**Fixed** in [1370](../decisions/1370-recover-stops-first.md).
