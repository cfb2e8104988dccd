# 1013: Former members with a higher index were not dismissed

**How it showed.** Two former members were cut off, elected 130 leaders, and gave up their third voter. When the cut ended they halted, and `status` called the shard halted while the present members served ([888](0888-former-members-with-a-longer-log.md)).

**Cause.** A shard's replica ended only for members with a higher index than its own. An index only tells who was busier.

**Fix.** It also ends if the one that dismisses it surely holds its last update, has applied more pushes, and has the very members that its node's map lists, set by an entry that it lacks.
No replica with the most pushes can be dismissed by the other side, so the two never end each other.

**Tried first.** The [catalog's rule](0723-a-catalog-replica-on-both-sides.md), with the map's word. The story passed. But a replica that has restarted names a later entry as its last update, so an idle shard could seem to have more.
By reading, both sides could then dismiss each other. A count of pushes is exact.

**Cost.** A dismissal carries that count. An idle shard still halts (888).

**Test.** `former_members_that_have_outgrown_a_shards_log_give_way`, with the same steps and numbers, `an_idle_shard_does_not_give_way_to_former_members_with_more_pushes`, and the planted bug `higher-index-is-never-dismissed`.

**Attacked.** The condition on the map is needed. If one node is a member on both sides, an idle present member speaks to a former one that has more pushes, and without the condition it is deleted:
`a_listed_member_stays_though_former_ones_have_more_pushes`, and the planted bug `more-pushes-overrule-the-map`. Both planted bugs were tried by hand, and caught.
By reading only: a replica that ends has no update that the other lacks, and the two sides cannot end each other. No story needs the condition's second half, that the log lacks the listed members' entry.
