# 3131: A truncated log committed discarded pushes

**Found by** the tester of disks. A leader was deposed during a checkpoint, and its log later lost its end. The shard halted, and `recover` kept that replica and lost an acknowledged push.

**Cause.** A piece's stamp is an index without a term. The start committed the log up to the newest stamp, where it now had the deposed leader's entries.

**Fix.** A checkpoint ends with a [seal](../decisions/3136-the-seal-of-a-checkpoint.md), which names the entry of that stamp. The replica is given up unless its log holds that very entry, and has no other
in the place of the checkpoint's first. A checkpoint of an earlier release has no seal. If the mark says that its log has gone back, that log must know the stamp to be committed.

**Cost.** One more block in a checkpoint that was taken under writes.

**Test.** The story `a_truncated_log_does_not_commit_a_deposed_leaders_entries`.
