# 3622: Beside a slow disk, a rebuild deposed the leader again and again

**Found by** the tester of the core.

**How it showed.** One node's syncs took a second, and another returned empty. No push was saved for 45 s and more, while learners were added and removed.

**Cause.** A replica sent no heartbeat, and answered none, while any change to its metadata was unsynced. A change of members is one, so the leader lost its quorum at each. The invitation lapsed after a fixed 4 s, and removing the absent learner was another change.

**Fix.** Unsynced members hold no heartbeat back, since a heartbeat says nothing of them. Confirmations and the commit index wait as before.
An invitation is renewed by each further one and by each status, and the leader goes on inviting while a change is under way.
A renewal is for half the lifetime. With a whole one, the invitation of a lost leader outlived the surveys of `recover`, whose plan then waited for a dead node.

**Cost.** None is known.

**Test.** `test_pushes_go_on_while_an_empty_node_is_rebuilt_beside_a_slow_disk`, and the story `a_replica_is_rebuilt_at_the_first_try_beside_a_slow_disk`.
