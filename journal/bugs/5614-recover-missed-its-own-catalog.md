# 5614: `recover` said that the catalog had halted again, when it had just begun

**Found by** `test_a_child_that_the_kept_line_lacks_raises_the_alarm`, which failed in 2 of 11 runs on a busy machine.

**How it showed.** `recover --keep catalog=NODE` exited with 1, and asked to be run again. The logs showed no second halt.

**Cause.** The catalog began on a node of the line that was given up. The command then surveyed the nodes of the kept map, which lacks that one. If none of them had heard of the new history yet, it saw only their halted replicas.

**Fix.** Those surveys also ask the nodes that got the orders, and follow their newer map.

**Test.** The same one.
