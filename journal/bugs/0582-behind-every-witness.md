# 0582: A recovering replica was behind all that its witness could read

**How it showed.** As in [482](0482-a-stuck-voter-and-a-reboot.md), but the stuck replica had cut its log, or had the entries only on its hung disk. The two sound replicas elected nobody.

**Cause.** A tail had to begin where the asker's log was committed, and only a leader sent a replica into a copy.

**Fix.** A tail begins as late as the witness must. If the asker lacks the committed entry before it, it takes a copy, by the rule that holds when a leader tells it so. The witness serves that from its memory.

**Cost.** A witness whose disk is only slow may cause a copy where entries would have done.

**Test.** `an_old_disk_copies_a_stuck_replica_that_has_the_pushes_only_in_its_rows`.

**What stays open.** A disk that hangs while its node loads has its last entries in no memory. They cannot be had, and going on without them is wrong in the history that 482 gives.
`two_replicas_serve_though_one_has_rebooted_and_only_a_hung_disk_has_the_last_entries` is expected to fail.

**Attacked.** By reading, and by the new seeds of [580](0580-a-stale-mark-and-a-removed-voter.md), in which a recovery took a copy four times. It held.

**Since.** That is mended in [803](0803-a-tail-from-a-node-that-loads.md).
