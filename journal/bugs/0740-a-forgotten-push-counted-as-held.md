# 0740: Former members were dismissed for a push that was too old to check

**How it showed.** In an attack on [435](0435-a-former-branch-deleted-its-pushes.md). Former members saved pushes, and met the present ones after those had had more leaders than a group remembers. They deleted their replicas.

**Cause.** The members dismissed whoever showed nothing that they lacked. A claim that is `Forgotten` is neither lacked nor held.

**Fix.** A dismissal says whether its sender is sure. If not, it counts only where the members [would know](0722-an-unreadable-former-replica.md) of any push. Otherwise the replica keeps its rows, and warns.
It halts nothing, since a node that was merely away that long, while its fellow voters were replaced, shows the same.

**Cost.** Such a node keeps the replica in its memory, and takes no other of that shard, until its folder is emptied. The number of reigns is now among the `Limits`, so that a story can lower it.

**Test.** `former_members_keep_pushes_that_are_older_than_the_present_ones_remember`, `a_replica_that_was_away_for_longer_than_the_members_remember_ends`.

**Attacked.** With new stories. The replica that stays barred a repair, and `status` did not say so ([886](0886-status-hid-a-replica-that-barred-a-repair.md)). In the second test the members' logs still showed the old reign, so it passed without its rule. They now write checkpoints.

**Attacked.** The changed story had a second reader. With the exception for a witness taken out of the rule, it fails with "it stays for good", and passes without its checkpoints. So it is stricter than it was.
