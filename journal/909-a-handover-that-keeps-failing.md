# 909: Open: a leader keeps handing over to a node that gets entries but no votes

**How it showed.** Seed 9061009 of `--lasting`, the only failure among 1,500 new ones: a shard of five replicas went through 20 terms in 10 s. It kept serving, and lost nothing.

**Cause.** The node that the catalog prefers got nothing from three voters on the lane for small notes. Their statuses still came, since those ride with entries, so it said that it was fit to lead.
Their votes did not come. Each handover failed, another was elected, and that one handed over again a second later.

**What would mend it.** A wait that doubles with each handover to the same heir, until that has been seen to lead. It was not tried: there was no time to run the stories of leaders and drains against it.

**Test.** `a_handover_that_cannot_succeed_is_not_repeated_every_second`, which is expected to fail.
