# 0817: Tables that took turns put checkpoints off for good in memory mode

**How it showed.** In the simulator, a shard in memory mode finished no checkpoint in six periods while one table after another was filled and dropped. So `recover` could have gone back by any length of time, in its other tables too.

**Cause.** A draft that would hold two such tables is given up ([446](0446-a-checkpoint-of-tables-in-turn.md)), and the next began at the same slow pace. Only a growing log hurried it, and that mode has none.

**Fix.** Once drafts have come to nothing for a whole period, the next is written as fast as the disk allows.

**Cost.** One such burst in a period, while tables take turns. If they do so faster than the disk can write the shard, it still gets no checkpoint.

**Test.** `tables_that_take_turns_do_not_put_off_checkpoints_for_good`.

**Attacked.** By running its story with a slow disk. The case that its cost names is now marked as open: see [897](0897-tables-faster-than-the-disk.md).
