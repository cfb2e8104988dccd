# 0427: Former members that took no push halted a sound cluster

**How it showed.** Three drained nodes returned on old disks while the present ones hung for 5 s. They only elected leaders, and then the shard and the catalog halted.

**Cause.** Any two committed entries in one place halted both sides, even a leader's empty one. The former catalog also halted on seeing the present map, and passed that on.

**Fix.** A note names its sender's last *update*, unless that is of the present reign. A replica that holds the last update of one that is no member dismisses it, instead of halting. That one ends only if it still has
no other update, applied or not, and the members are newer than its own (`group/former.rs`). Three more ways led to a halt:

- A former catalog gives up the nodes that it misses, which forks the map. A node's report now says since when its map has changed only in placement. If the present map holds that, and names later members for the catalog, it takes that map's place.
- A former catalog answered the present shards with its records. A catalog now answers nobody whose map it lacks.
- It took the present nodes into its map behind its own halt. A catalog that is about to halt decides nothing.

**Cost.** About a dozen bytes in the notes of a group whose leader has had no push, and one otherwise. A new note, and a longer report.

**What still halts.** The last update is not saved. So former members that write a checkpoint or fork their map, and then restart again, count as having one. So does a client that shows their forked map. Nothing is lost by that.

**Test.** `test_former_members_that_took_no_push_halt_nothing`, `former_members_that_have_only_elected_leaders_give_way`, `former_members_that_have_saved_a_push_are_not_dismissed`.

**Attacked.** By reading and by two new stories. A former branch with pushes deleted them ([435](0435-a-former-branch-deleted-its-pushes.md)), and the present map could give way to the former one ([436](0436-the-present-map-gave-way.md)). Busy former members could dismiss a replica of the catalog that both sides count as theirs ([723](0723-a-catalog-replica-on-both-sides.md)).
