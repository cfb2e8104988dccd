# 0580: One stale mark and a removed voter made a majority

**How it showed.** A was given up. B confirmed its removal, and moved to another machine before it heard that committed. B and C went on. Later B went back to the mark that it had left, and A returned on its own, current disk.
They elected B, and committed other entries than C had. It took only one old disk of three.

**Cause.** A stale mark is harmless because every other voter knows of the replica's later life. Since [480](0480-a-dead-voter-and-a-reboot.md), B can recover without A, and a removal counted only once it was applied.

**Fix.** A removal that leaves the majority as large as it is, from three voters or from five, counts from the moment that it is in a log. And the removed voter does not stand once it has it.
The removal was committed by a majority in lives that A knows. Any majority that A trusts has one of them, so its leader has the removal, and needs a majority of the rest. That is also one of the old voters, so Raft's own rules hold as before.

**Cost.** Such a group serves no pulls while it has both the removal in its log and no leader. Whoever was elected would have committed the removal first anyway.

**Test.** `a_stale_mark_from_the_moment_of_a_removal_makes_no_majority_with_the_removed_voter`, the planted bug `removed-voter-elects`, and the new runs with `--removals`.
No random run had dealt an old disk to a group that is a voter short: the nemesis never harms half of the voters, and `--turnover` gives nobody up.

**Attacked.** It held. By reading: every majority under a pending removal is one of the old voters too, so they overlap as before. The count is made anew when a log is overwritten and when a replica enters its group, and a log never holds a second change without knowing the first committed.
By running: 3,000 new seeds of `--removals`, from 710,000, and `a_voter_counts_again_once_its_removal_is_overwritten`.
