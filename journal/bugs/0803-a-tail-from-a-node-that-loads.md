# 0803: A disk hung while its node loaded, another node rebooted, and their shards refused

**How it showed.** As in [582](0582-behind-every-witness.md): the last entries were the rebooted replica's floor, and in nobody's memory.

**Cause.** A replica read its uncommitted entries last, after all its rows. Meanwhile it told others of a log that it could not give them.

**Fix.** The store reads those entries as it opens the log, before the node says anything (`store/log/restart.rs`), and a replica that loads sends them as a tail.
What comes before them is committed, so another voter has it. That one may not know it to be committed, and now learns so from the loading replica's answers, as it would from a status.
Such a tail names no commit, so that it sends nobody into a copy. No rule of recovery has changed.

**Cost.** A start reads the uncommitted entries of all its shards at once. The last process had them in memory too.

**What cannot be mended.** If the disk hangs before the log is open, the node is silent, which is [481](0481-a-reboot-before-the-dead-node-is-given-up.md). The other two cannot tell these histories apart:

1. The rebooted node has its own disk, and the hung one holds nothing that was saved without it.
2. The two saved a push while the third was cut off, and the rebooted node's disk was put back.

There `status` names `recover`, which loses nothing in the first. If the node is heard and the second is true, only the hung disk has that push. The shard then waits, and `status` says to mend the disk.

**Test.** `two_replicas_serve_though_one_has_rebooted_and_only_a_hung_disk_has_the_last_entries`, unchanged, the stories in `tails.rs`, and `a_start_finds_the_payloads_of_the_entries_that_are_not_known_to_be_committed`.

**Attacked.** What a start read had no bound, and the last process need not have held it all ([907](0907-a-bound-on-what-a-start-reads.md)). By reading: an old disk can name only a commit that was one, and it is taken only
for an entry that the log holds, as from a status. A tail from an old term must still lead up to the asker's floor, and damaged entries are not read. New seeds of `--rollbacks` and `--removals` found nothing.
