# 0621: With one node down, the others filled their disks with log for it

**How it showed.** Disks had room for 8.4 times the rows. With one node killed, the others' logs filled them and pushes stopped, at times even after its return.

**Cause.** The log was bounded only by its limit, which is set at the start. Nothing told the node what the disk had left.

**Fix.** The log's thread measures the free room. At each tick the log's bound is the lesser of the limit and of that room, less what checkpoints may need: all rows, one shard more, and 256 MiB.
Since that is a guess on the safe side, it takes at most half of the room. The span between checkpoints, what is kept for absent nodes, and the point at which pushes wait all follow the bound.

**Cost.** On a tight disk checkpoints write more, and a node that was away copies its shards sooner.

**Test.** `test_the_log_that_is_kept_for_an_absent_node_does_not_fill_the_other_disks_for_good`.

**Attacked.** On disks of seven times the rows, pushes went on with one node down, in memory mode, with three nodes on one disk, and on disks that shrank after the start. They also went on after another file had filled every disk
and was deleted, three times over. Nothing was found. The moved tests keep their limits and loads.
