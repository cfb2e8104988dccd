# 0886: `status` asked for memory while an old replica barred a repair

**How it showed.** In an attack on [740](0740-a-forgotten-push-counted-as-held.md). A node came back after its fellow voters had moved and more leaders had passed than a group remembers. It kept its replica, as it should.
`status` said healthy. Then a voter died, and the shard had no other node to go to. It stayed at two replicas, and `status` advised adding memory.

**Cause.** Only the node's log told of the replica that it keeps.

**Fix.** Its report does, and `status` names the node and says what to do.

**Cost.** One more field in the report. The cluster is not healthy until the operator acts.

**Test.** `status_tells_how_to_be_rid_of_a_replica_that_nobody_can_judge`.

**Attacked.** By reading. The field is set only while a replica parts and a member has answered that it cannot tell, so the advice needs a member that answers, and ends with a halt, a dismissal or `recover`. A restart clears it until the next answer. Nothing broke. Checkpoints now get the same line ([940](0940-a-copy-replaced-a-former-members-checkpoint.md)).
