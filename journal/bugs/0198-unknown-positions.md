# 0198: One dead writer made every snapshot useless for a new cluster

**How it showed.** A writer died within a batch, and was never started again. Every later snapshot succeeded, and any other cluster refused it, because its shards disagreed on that writer's position.

**Cause.** When rows are dealt out anew, no position is true of such a writer. The restore took that for a reason to load nothing.

**Fix.** The rows are restored, the writer is named, and its position in that table becomes `Batch::UNKNOWN_POSITION` on every shard. Shards refuse its batches there, and `resume` fails if any shard
has that value. It is a number above all real positions, so logs, checkpoints and copies keep it with no new field, and it goes only with the name or the table. A manifest has `null` for it.

Restoring the least position would have been simpler, but the batches between it and the greatest would then count twice on the word of `resume`.

**Tests.** `test_a_snapshot_at_a_barrier_fits_any_cluster_though_a_writer_was_once_killed`, `test_a_writer_on_which_the_shards_disagree_is_named_and_stopped_until_it_is_forgotten`.
`test_positions_that_differ_fit_only_their_own_cluster` and `positions_that_differ_go_back_only_to_their_own_shards` required the refusal. They now require the rows, and that the writer is stopped.

**Cost.** A new refusal in the protocol. `client.writers()` may give `None`. Version 0.2.0 refuses a snapshot that holds an unknown position.

**Attacked.** A `forget_writer` that reached one shard of two leaves the writer stopped, also through a further snapshot (`test_a_writer_that_only_some_shards_have_forgotten_stays_stopped`). Positions could still refuse a restore by their size: see [240](0240-the-writers-room-refused-a-restore.md).
