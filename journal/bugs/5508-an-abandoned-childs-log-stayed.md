# 5508: An abandoned child's log stays after a full disk and a crash

**Found by** the simulator, with `--splits --seed 1120` at commit 2a498096. Later commits give that seed other faults. It is open.

**How it showed.** "An abandoned child stays: shard 4 on n0". No row was lost.

**Cause, from the trace and not proved.** The split was given up while that node's disk was full, and the process ended before the disk had room. The child's checkpoint was gone by then, but the end of its log was not recorded.
At the next start the node gave the replica up for its missing checkpoint, and nothing removed the log afterwards.
