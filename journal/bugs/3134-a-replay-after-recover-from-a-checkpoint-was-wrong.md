# 3134: A replay after `recover` from a checkpoint was wrong

**Found by** the testers of known limits and of operations. In memory mode, a replay after `recover` counted about a hundred batches twice in 97% of the rows. After `recover` from a
damaged checkpoint, nobody got `PushesLost`, and `resume` skipped the lost batches.

**Cause.** The shard took its lineage and its writers' positions from the checkpoint's head. But its pieces were cut later, or were missing.

**Fix.** The [seal](../decisions/3136-the-seal-of-a-checkpoint.md) has the positions of each piece, and a replayed batch goes only to the rows that lack it. After damage the lineage starts anew, and the
positions in the tables concerned become unknown, which stops their writers.

**Cost.** Writers are also stopped after `recover` from a checkpoint without a seal, or at level 1, where they used to count batches twice.

**Tests.** `test_a_replay_is_exact_after_recover_from_a_checkpoint` and `test_a_writer_is_warned_and_stopped_after_recover_from_a_damaged_checkpoint`.
