# 2360: Two stories that relied on luck in their setup

Both failed after changes that only shifted the seeds' courses. The product, the seeds and the assertions are unchanged.

**`a_row_outlives_a_link_that_carries_offers_and_loses_the_push`, seed 2.** The story needs a shard that takes no pushes, so it cuts the other workers off. A trace showed that one of their pushes was already on its way, and entered the log 70 µs after the first offer.
That ends the hold on the age, as designed, and the row's 4 s ran out before the next offer, 5 s later. The story's client now pushes for 0.4 s after the cut, so its row is as old at the first offer as before.

A hold for each session would keep this row. It was not built: a client that dies after an offer would then make expiry up to 12 s late on a shard that saves a push only every few seconds, against the guarantee.
So one push by another client still ends the hold, until the waiting client offers again.

**`a_replica_keeps_lost_pushes_that_are_older_than_the_others_remember`, seed 0.** The story lowers `reigns` for later starts, and restarts only leaders. The first node led all 16 times, so the second kept the limit of 1,024, a longer lineage, and so another digest.
Both now restart when the limit is lowered, and the story again shows the open bug of [887](0887-pushes-that-nobody-can-check.md).
