# 0887: Open: pushes that nobody can check

Three gaps were left by [722](0722-an-unreadable-former-replica.md), [740](0740-a-forgotten-push-counted-as-held.md) and [741](0741-an-echo-was-taken-for-an-answer.md). Each needs a majority on old disks, and a second fault.

**The present members serve without pushes that former members cannot read.** Take two histories:

1. A was down while it and B were replaced. It returns with a disk that has lost its checkpoint's head, and every batch of its log since it went down.
2. The same, but before that A and B ran apart from the others, and saved pushes.

What differs is in the bytes that cannot be read, or in reigns that the members have forgotten. To halt would stop a sound shard for one broken disk that is not even a member's. To bar every copy would stop ordinary repairs.
Whatever can be read does halt the shard: a checkpoint ([941](0941-a-checkpoints-pushes-halted-nothing.md)), a log without its checkpoint, or a sound part of a log ([1010](1010-pushes-in-a-damaged-log-halted-nothing.md)).

**A copy took the place of such remains.** That is mended where they show a push ([940](0940-a-copy-replaced-a-former-members-checkpoint.md), 1010).

**A claim that is 1,024 leaders old passes.** Take two histories:

1. C lags, while A and B go through 1,024 leaders.
2. A and B go back to old disks, lose pushes that C has, and go through 1,024 leaders.

Only the reign of C's last entry differs, and A and B have forgotten theirs. If C kept its log, it would never catch up in the first. A longer list only moves the bound. It is the same for a replica with room.

**Test.** `former_members_that_can_read_nothing_of_their_pushes_halt_the_shard` and `a_replica_keeps_lost_pushes_that_are_older_than_the_others_remember`, expected to fail.

**Looked at again.** Both stay open.

- Former members would have to note their pushes where the damage does not reach. But a replica that saves pushes does not know that it is a former one, so every replica would, and the next fault damages that place too. With nothing readable, the two histories above are the same.
- The list of reigns now has a million places. Its story shortens it to show the bound, and any state of bounded size has one. To keep only reigns that saved a push would move it, but a lagging replica's last entry may be of any reign.
