# 3605: Former members with a longer log halted an idle shard

**Found by** a story of the simulator ([888](0888-former-members-with-a-longer-log.md)).

**How it showed.** Two removed nodes returned on old disks, and elected thirty leaders. When they met the present members, who had saved no push since, the shard halted.

**Cause.** Each side held the other's last update, so the higher index let the former members dismiss present ones.

**Fix.** A new voter now counts as an update in shards too, as it did in the catalog. So former members cannot dismiss those who have replaced them.
They give way to the members in their map even with as many pushes, if they lack the last update of the one who dismisses them. They could not dismiss that one in turn, so the two sides never end each other.

A first version inferred the promotion from the number of voters on both sides. The story passed, but that number has no bound during a move.

An empty push after each change of members was proposed. But `recover` reads the count of pushes, and would take a checkpoint without rows for one that has some.

**Test.** `former_members_that_have_outgrown_an_idle_shards_log_give_way`.

**Cost.** Former members that have promoted a voter of their own now halt the shard even if they saved no push.
