# 721: Open: former members delete a push that none knows to be committed

**How it shows.** Three former members are cut off, and acknowledge a new job's first push. The leader is lost and the others restart, or all three restart. They get the present map, are dismissed, and delete the push. Nothing halts.

**Cause.** A replica that [parts](435-a-former-branch-deleted-its-pushes.md) shows only what it knows to be committed. Its commit index is saved with the node's next write, so an idle one forgets it.

**Why it is open.** A deposed leader that was removed has such a log too, with pushes that nobody acknowledged. Showing those would halt sound shards. The former members would have to ask each other first. No fix was tried.

**Test.** `former_members_keep_a_push_that_only_their_lost_leader_knew_to_be_committed`, expected to fail.
