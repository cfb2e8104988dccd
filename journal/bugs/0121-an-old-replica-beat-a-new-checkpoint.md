# 0121: `recover` preferred any replica, however old, to the newest checkpoint

**How it showed.** One node was stopped for maintenance, and later the others lost their replicas. `recover` went back to the stopped one: 99 of 100 pushes were lost, though a checkpoint held all.

**Cause.** The plan looked at checkpoints only if there was no whole replica.

**Fix.** Replicas and checkpoints are ranked together, by the pushes that each is known to hold (`admin/remains.rs`). Nodes report a checkpoint's history and count from its head.
Ranking by position alone would be wrong: a `recover` whose node crashed at once leaves a checkpoint with an index beyond all others, while the old history may go on for days.

**Test.** `test_recover_takes_a_new_checkpoint_rather_than_an_old_replica`, `a_checkpoint_is_preferred_to_a_replica_whose_log_does_not_reach_it`, `a_history_outranks_the_one_that_it_replaces_only_once_it_may_have_saved_pushes`.

**Cost.** Larger reports.
