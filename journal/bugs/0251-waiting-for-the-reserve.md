# 0251: Shards that waited their turn for the reserve were kept electing

**How it showed.** Twelve shards on three nodes with narrow links got pushes that were each too large for a shard's queue. In five minutes leaders gave way 41 times, where before [170](../decisions/0170-a-leader-with-a-full-log.md) there was no election. No more was saved for it.

**Cause.** Such pushes borrow from one reserve of the node. A leader with an empty log and an offer that waited for that counted as stuck, though its node worked as fast as any.

**Fix.** While only offers wait, each loan that is paid back counts as progress. A reserve that a stuck shard holds does not move, so those who wait for it still give way.

**Test.** The story `shards_that_wait_their_turn_for_the_reserve_keep_their_leaders`.

**Cost.** The reserve has no line, so under such an overload some shards get far fewer turns than others, as in 0.2.0.
