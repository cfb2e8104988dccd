# 3607: The last of two voters still does not go on alone

**Problem.** A is given up, and B loses its disk before A is rebuilt. C has every push, and refuses until `recover` ([999](../bugs/0999-open-one-of-two-voters-loses-its-disk.md)).
The proposal was that a node with an empty folder should demand a statement that its old disk is gone, after which C may go on.

**The model.** In `model/src/last_voter.rs`, B's disk is present, unmounted or lost, and C may reboot on an old disk.

| C goes on | Verdict |
|---|---|
| never | It is safe, and the shard stays down. |
| whenever B has no replica | B's volume is mounted again, and vouches for C's old disk. The two lack a push. |
| only if B's disk is lost | It is safe, and the shard serves. |

**Choice.** Nothing is built. The proposal is sound, but no node can make that statement: an empty folder looks the same in both cases, and so does a reboot.
From an operator it is what `embedps recover` already is, which loses nothing here. To demand it of every empty folder would stop the automatic rebuild after a single lost disk, the far commoner fault.

**What is left to try.** A crash in memory mode is a loss that the node can prove, by a current mark over a disk without the replica. For that case alone the last row could be built, with a new message.
