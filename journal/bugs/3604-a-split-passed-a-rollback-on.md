# 3604: A split passed an unnoticed rollback on

**Found by** the simulator ([2061](../reviews/2061-splits-in-the-simulator.md)).

**How it showed.** Most of a shard's disks went back, and it was split before a worker spoke. The parent then halted, but the child gave that worker rows without its own acknowledged pushes.

**Cause.** A client showed a child only that the parent had acknowledged something, and not what. The child could not have judged it.

**Fix.** A child inherits the history and the lineage of each ancestor as of the seal, and keeps them in its state. The client hands the parent's claims to the child, whose leader halts for one that an ancestor signed and that lineage lacks.

A claim from after the seal would halt a sound child. The parent acknowledges nothing in the old epoch then, which leaves two sources: a claim that was renewed, and a map of `recover` that took a split back. In those cases the client shows the old stand-in, until its next push is acknowledged.
Letting the child pass every claim with a later term and index was considered. But the lost pushes have both if their shard had a few elections.

**Test.** `a_child_of_a_parent_that_went_back_serves_nobody_who_lost_a_push`. In the simulator's runs with splits, a needless halt is a failure.

**Cost.** A child's state and its last bequest grow by up to 24 KB for each ancestor. A client whose last push is 1,024 leaders older than the split has one pull fail as unverified. Splits need level 2, so no release is affected.
