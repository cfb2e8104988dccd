# 3194: 0.3.0 took the checkpoints of level 1 for lost

The tester of upgrades went back to 0.3.0 in memory mode, and `status` advised `recover --empty`. A frame's header had grown by a word within level 1.

A draft now has the old frames until the folder's floor of level 2 is on the disk. Until then its rows are not aligned to blocks, which costs a copy.
Going back was checked with 0.3.0's program.
