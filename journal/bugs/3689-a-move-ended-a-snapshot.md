# 3689: Adding nodes ended a snapshot

**Found by** a tester of backups. Three nodes joined three, a shard moved to them, and its snapshot failed.

**Cause.** A cut is no part of the replicated state, so a new replica lacks those that were taken before it was whole.

**Fix.** The leader promotes a learner only once the cuts that it lacks have ended. Later cuts do not count, so a series of snapshots cannot hold a move up for good. Nothing waits if a voter is missing, stalled or full, or for longer than an hour. To have removed replicas go on serving their cuts would keep moves prompt, but a drained node must be free to stop, and the planner counts on the memory of a replica that has left.

**Tests.** `test_snapshots_beside_moves.py`, and the story `a_move_waits_for_earlier_cuts_but_not_for_later_ones_or_beside_a_fault`. The first used to demand that the move end before the snapshot. It now gives the move 20 s, and demands it afterwards.

**Cost.** A move or a drain can take as much longer as a snapshot or a clone does, or one grace period if its writer has died.
