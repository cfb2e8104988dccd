# 0926: Unreadable replicas served the old history though the new one had invited their nodes

**How it showed.** In random runs that mixed `recover` with read errors ([927](../reviews/0927-the-whole-core-read-anew.md)). Two replicas that cannot be read miss the roll call.
The new history invites their nodes, and its one voter falls silent before the map has it. The disks read again, and the two save pushes in the old history. Those are lost when the voter returns.

**Cause.** Two fixes did not meet. An invitation from a later history retires a replica, but only a roll call marked the record of one that is given up ([360](../decisions/0360-every-recover-retires-first.md)).
And a copy that has lost its sources yields to such a replica (`replica/group/rereads.rs`), which erased all that the node knew of the new history.

**Fix.** An invitation marks the record as a roll call does. The entries stay, so the replica still comes back to leave its rows in a checkpoint.

**Cost.** One write. If the new history's only disk is then lost, the shard needs another `recover`, as it does with replicas that could be read.
The mark is not awaited, so a node that crashes within that sync is one that has heard nothing.

**Test.** `unreadable_replicas_that_missed_the_roll_call_learn_from_an_invitation` saved 334 pushes without the fix. The planted bug is `invitation-retires-no-record`.
`unreadable_replicas_that_missed_the_roll_call_learn_from_the_map` no longer needs the map as it was told. So it is now also told with nodes that nobody invites, which `reopened-without-the-map` fails.

**Attacked.** By running: both planted bugs are caught. In `replicas_that_an_invitation_has_retired_keep_their_pushes_for_another_recover` the new history lacks pushes of the marked replicas and then loses its disk, and no push is lost.
A crash at once can come before the marks are synced, as the cost says. By reading: a late or repeated invitation marks only a history that its own replaces, and none of those ever follows it. A marked record is not written again.
