# 0721: Former members deleted a push that none knew to be committed

**How it showed.** Three former members were cut off, and acknowledged a new job's first push. The leader was lost and the others restarted. They got the present map, were dismissed, and deleted the push. Nothing halted.

**Cause.** A replica that [parts](0435-a-former-branch-deleted-its-pushes.md) showed only what it knew to be committed. Its commit index is saved with the node's next write, so an idle one forgets it.
It could not show the push itself, since a deposed leader has pushes that nobody acknowledged, and would halt sound shards.

**Fix.** A leader logs no update before its own first entry is committed. So any push in a log proves that entry committed, and the replica shows that.
The members hold it if the leader was merely deposed, and lack it if former members elected it. Nobody needs to be asked.

**Cost.** Former members that have logged a push and never acknowledged it halt the shard too.

**Test.** `former_members_keep_a_push_that_only_their_lost_leader_knew_to_be_committed`, unchanged, and the planted bug `logged-push-proves-nothing`.

**Attacked.** By reading. Each place that logs an update waits for the leader's first commit, in 0.2.0 too. A log that is cut back still names a committed reign. Random runs halted no sound shard.
