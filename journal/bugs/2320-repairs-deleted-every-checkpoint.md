# 2320: Repairs in memory mode deleted every checkpoint

**How it showed.** To shorten rebuilds, [2101](../decisions/2101-a-window-of-parcels.md) let a replica of over 256 MiB vote before its first checkpoint was written, if it replaced a lost one. A second reader doubted its reason, that nobody deletes a checkpoint for such a replica, and wrote a story.
Each of three nodes in turn crashes, is replaced on a node with a slow disk, and returns. The shard had two checkpoints, then one, and then none. Two more crashes would have left `recover` nothing, though no disk had failed.

**Cause.** A node that returns deletes its checkpoint once the map shows that others hold the shard. It relies on each voter having one, which is the rule of [153](0153-a-move-in-memory-mode.md).

| option | verdict |
|---|---|
| Keep old checkpoints until the voters say that they have theirs | It needs a new message, and a new rule for moves and for returns. |
| Excuse only a node that still has an older checkpoint | That one may be damaged, or days old. |
| **Take the rule out** | Chosen. |

**Test.** The story `in_memory_repairs_in_quick_succession_leave_the_shard_its_checkpoints` takes the place of the one that asked for the early vote. Two earlier drafts of it, in which the crashed node returned at once during a drain, passed with the bug.

**Cost.** A rebuild in memory mode again takes as much longer as the disk needs to write the shard, and meanwhile one more crash stops that shard.

**What remains.** A replica whose disk has no room still votes without a checkpoint ([294](0294-no-rebuild-without-room-for-a-checkpoint.md)). By our reading, three such repairs in a row end the same way.
