# 887: Open: pushes that nobody can check

Three gaps are left by [722](722-an-unreadable-former-replica.md), [740](740-a-forgotten-push-counted-as-held.md) and [741](741-an-echo-was-taken-for-an-answer.md). Each needs a majority on old disks, and a second fault.

**The present members serve without pushes that former members cannot read.** Take two histories:

1. A was down while it and B were replaced. It returns with a disk that gives errors.
2. The same, but before that A and B ran apart from the others, and saved pushes.

What differs is in the bytes that cannot be read, or in reigns that the members have forgotten. To halt would stop a sound shard for one broken disk that is not even a member's. The rows are kept, and both sides halt once they can be read.
A checkpoint without a log does name a position, and could show that. It was not tried: the last checkpoint of a replica that retires has entries that were never committed, and would halt a sound shard.

**A copy takes the place of such a checkpoint.** The same two histories, with a log that is lost or wrong for good. If the checkpoint barred the copy, a cluster of three would stay at two replicas in the first history, which risks pushes that were surely saved.
A fix is possible: keep that checkpoint under another name. That needs a second place for each shard in the folder, and in `recover`.

**A claim that is 1,024 leaders old passes.** Take two histories:

1. C lags, while A and B go through 1,024 leaders.
2. A and B go back to old disks, lose pushes that C has, and go through 1,024 leaders.

Only the reign of C's last entry differs, and A and B have forgotten theirs. If C kept its log, it would never catch up in the first. A longer list only moves the bound. It is the same for a replica with room.

**Test.** `former_members_that_cannot_read_their_pushes_halt_the_shard`, `no_copy_takes_the_place_of_a_former_members_checkpoint` and `a_replica_keeps_lost_pushes_that_are_older_than_the_others_remember`, expected to fail.
