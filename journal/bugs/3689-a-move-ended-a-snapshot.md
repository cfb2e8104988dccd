# 3689: Adding nodes can end a snapshot (open)

**Found by** a tester of backups. Three nodes joined three, a shard moved to them, and its snapshot failed.

**Cause.** A cut is no part of the replicated state, so a new replica lacks those that were taken before it was whole.

**Tried, and undone.** The leader promoted a learner only once the cuts that it lacked had ended, or after an hour. Nothing waited if a voter was missing, stalled or full. The case then passed 20 of 20 runs.
But the tester of that fix found that two waiting learners use up a node's places for incoming copies. When another node died during a long snapshot, ten shards stayed at two replicas. That is worse than a snapshot that fails with an error.

**Left to try.** Repairs would need places of their own. To have removed replicas go on serving their cuts would keep moves prompt, but a drained node must be free to stop, and the planner counts on the memory of a replica that has left.

**Test.** `tests/known_issues/test_snapshots_beside_moves.py`.
