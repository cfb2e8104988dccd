# 3603: A forced `recover` left a sound shard on one node

**Found by** the tester who reproduced the known limits.

**How it showed.** `recover --force` restarted a sound shard. The chosen node lost its disk, or crashed in memory mode, while the others copied from it. The shard refused until another `recover`.

**Cause.** The command ended once the shard had a leader, though one or two voters outlast no loss. If it saw the failure, it only said to run it again.

**Fix.** It stays with each group that had three whole replicas until three voters know of each other. If the group is stuck before that, or the chosen node returns empty and refuses the order, it draws a plain plan, and carries it out once without asking, provided that this loses nothing more:
all of the first plan's nodes but one still have their rows, the group regrew only onto those, no other node is given up, and nothing has halted or forked.

The nodes cannot do this by themselves. The retired replicas cannot tell a lost disk from an unmounted one ([999](0999-open-one-of-two-voters-loses-its-disk.md)), and only the operator has accepted a new history.

**Test.** `test_a_forced_shard_survives_the_loss_of_one_node`. A first version missed the refusal, and failed about half of the runs that harm the chosen node.

**Cost.** The command takes as long as the rebuild. At its timeout, or after five seconds without a copy, it says that the rebuild is unfinished, and succeeds as before.
A node that fails after that, or that stays away, still needs another `recover`.
