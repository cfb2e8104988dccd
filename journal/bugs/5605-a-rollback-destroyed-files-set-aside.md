# 5605: Going back to 0.4.0 destroyed the files that a node had set aside (L127)

**Found by** the tester of the operator's tools.

**How it showed.** Before `finalize`, a node kept the only copy of two acknowledged pushes. After a few seconds on 0.4.0, they were gone or unreadable.

**Cause.** That release erases a former member's checkpoint without proof, and reuses log files that `aside/` links to. Only a parked table raised the folder's floor.

**Fix.** A node raises its floor to level 3 when it raises the alarm for a replica's files, so 0.4.0 refuses the folder. It does not do so earlier, because the files of every ordinary move are unproven for a moment,
and a drain would then end the way back. A damaged log needs no floor, since 0.4.0 keeps those itself.

**Cost.** Such a node can only go forward, or start again with an empty folder.

**Test.** `test_files_that_are_set_aside_end_the_way_back_for_their_node`.
