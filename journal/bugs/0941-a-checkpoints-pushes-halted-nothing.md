# 0941: Pushes in a former member's checkpoint halted nothing

**How it showed.** Former members saved pushes, wrote checkpoints, and lost their logs. The present members heard from their nodes, and served on without those pushes ([887](0887-pushes-that-nobody-can-check.md)).

**Cause.** A checkpoint named only its last entry. That may be of an election, which loses nothing. If its replica retired, it may never have been committed. A halt for it could stop a sound shard.

**Fix.** A shard's state also names the first entry of the leader that logged its last update. That entry is committed ([721](0721-a-push-that-no-former-member-knows-of.md)). Former members need a new leader to save a push, so the present ones lack it just then.
The node [shows it to them](0940-a-copy-replaced-a-former-members-checkpoint.md), and they halt as for any claim.

**Cost.** A position more in a checkpoint's head and at the start of a copy, behind all other fields. Older checkpoints load, and halt nothing. Earlier builds of the unreleased format cannot load the new ones.

**What is left.** If that entry's index and term are both beyond the members', they halt only once their log has grown that far. Until then the checkpoint stays.

**Test.** `former_members_whose_checkpoints_have_pushes_halt_the_shard`, `checkpoints_of_former_members_without_a_push_halt_nothing`, and the planted bug `checkpoint-proves-nothing`.

**Attacked,** with the same stories, and nothing was found. Folders that a real 0.2.0 had written loaded bit for bit, took pushes, and loaded again.
By reading, only a leader in office logs an update, so the entry is committed, and `recover` clears the field.
