# 0722: Former members deleted a replica that they could not read

**How it showed.** Three former members saved pushes, restarted, and could not read the shard's checkpoints. They got the present map, and erased logs and checkpoints. Nothing halted.
A copy that the present members invited erased them too, and the map alone erased checkpoints whose log was lost.

**Cause.** Only a running replica [parts](0435-a-former-branch-deleted-its-pushes.md). Anything else went once the map showed a majority without it.

**Fix.** A push is on a majority of the voters. If every such majority includes a present member, that one would know of it, and the remains may go as before. That is the case of an ordinary broken disk.
Otherwise (`Membership::may_lack_pushes_of`) the record and the checkpoint stay, and no copy takes the place of a record that may read again. Once it does, the replica parts, and is dismissed or halts both sides.

**Cost.** A node whose fellow voters have mostly moved keeps such remains until its folder is emptied. While its disk gives errors for them, it takes no new replica of that shard.

**What is left.** Nothing halts while nobody can read the log, so the present members serve without those pushes ([428](0428-former-members-out-of-reach.md)). A checkpoint without a log, or with wrong bytes, still gives way to a copy on the same node.

**Test.** `former_members_keep_their_pushes_while_they_cannot_read_them`, unchanged, `no_copy_takes_the_place_of_pushes_that_former_members_cannot_read`, `former_members_that_have_lost_their_logs_keep_their_checkpoints`, and the planted bug `unjudged-replica-ends`.

**Attacked.** With stories of a node that returns after two voters were replaced, with a lost log, wrong bytes or errors. With errors it takes no replica until the disk reads, and `status` names it. Otherwise repairs end. At most one checkpoint of each shard stays. What is left is now marked ([887](0887-pushes-that-nobody-can-check.md)).
