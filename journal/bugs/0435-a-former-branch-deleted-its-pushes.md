# 0435: Former members deleted the pushes that they had acknowledged

**How it showed.** Three former members returned on old disks, cut off, and saved a new job's pushes. When the cut ended they got the present map, and deleted their replicas. Nothing halted, and `recover` had no such rows to choose.

**Cause.** A replica ended as soon as it heard of later members that it was not among. Nobody had looked at its claim.

**Fix.** It still does so if those members were set in the reign of its last committed entry, or are in its own log, as in an ordinary move. Otherwise it *parts*: it leaves its group, keeps its rows, and shows the members its last update
(`group/former.rs`). One that holds that dismisses it. If they lack it, both sides halt and `status` says so. While it loads it can only be dismissed, since it cannot yet tell an election from a push.

**Cost.** A new message. A node that was away keeps a replica that has moved until one of its voters answers. Former members that only elected leaders, and then wrote a checkpoint and restarted, now halt the shard even if the map reaches them first.

**Not covered.** A push that no surviving former member knows to be committed, and a replica that is given up as unreadable.

**Test.** `former_members_that_have_saved_a_push_keep_their_rows_when_they_get_the_present_map`, and the planted bug `unlisted-replica-ends`.

**Attacked.** By reading and with new stories. A restart of all three after many pushes still halts both sides. What was not covered is mended in [721](0721-a-push-that-no-former-member-knows-of.md) and [722](0722-an-unreadable-former-replica.md). A claim that the members had forgotten counted as held ([740](0740-a-forgotten-push-counted-as-held.md)).
