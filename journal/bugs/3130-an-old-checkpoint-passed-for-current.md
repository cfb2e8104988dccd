# 3130: An old checkpoint passed for current

**Found by** the tester of the core. A backup was unpacked over one node's folder. Its replica voted, and served rows that lacked an acknowledged push.

**Cause.** The mark vouches for the log alone. An idle shard's entries had all been trimmed, so no gap showed, and the start lowered its commit index to the old checkpoint's.

**Fix.** The log's record of a replica now names each finished checkpoint, ahead of the trim. A start requires that checkpoint and log together reach that entry, and the commit index
(`trust/pairing.rs`). An older checkpoint still serves if the log leads on from it. The commit index alone would not do, since it is written only beside later entries, and so lacks the last push.
It does cover most folders of earlier releases, and a trim that overtakes the record on a full disk.

**Cost.** One small write to the log for each checkpoint. No format changes.

**Test.** The story `an_old_checkpoint_does_not_pass_for_current_beside_a_trimmed_log`. The nemesis now also puts back single checkpoints, gives a node a peer's, and rolls back logs alone.
