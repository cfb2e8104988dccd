# 0120: `recover` started a shard empty after it had promised to lose nothing

**How it showed.** The chosen replica moved away while the operator read the plan, or its node came back with a new disk, or crashed just as the new checkpoint got its name. The shard then read initial values, the sound replicas were deleted, and the command exited with 0.

**Cause.** The order did not say what to start from, so the node took whatever it had, even nothing. It passed over the checkpoint that the order itself had written. Forced groups were not looked at again after the operator's answer.

**Fix.** The order names its source (`protocol/order.rs`): an entry that the replica must hold, a checkpoint, or nothing. The node checks that at each repetition, and refuses otherwise (`replica/node/orders.rs`). The first checkpoint of the order's own history counts as its source.
The command looks again at forced groups too. It goes on with the replica that is then the best only if that loses no more than was printed.

**Test.** `test_a_forced_recover_does_not_start_from_a_replica_that_has_moved_away`, `test_recover_does_not_go_on_with_a_node_that_has_lost_the_chosen_replica`, `test_a_crash_of_the_chosen_node_during_recover_loses_nothing`.

**Cost.** The order and the nodes' reports have changed on the wire. An operator may have to run the command again.

**Attacked.** A second reader ran the original tests of 120 to 128, and `tests/test_random_recovers.py`: runs of `recover` that overlap, hang and are killed, amid pushes, drains and faults,
in both durabilities and with three and five replicas. No row was lost that a plan had counted. But what a forced plan admits had no bound ([280](0280-a-forced-history-that-nobody-heard-of.md)),
and a refused push can be applied ([283](0283-a-refused-push-is-applied.md)).
