# 1141: A learner that could not reach one of two voters was never promoted

**How it showed.** `--lasting` with seed 41002726, on 3e2e1b9: "a minority has removed a sound voter". A stall outlasted the grace period of 2 s, so a sound node was given up. It returned and took a copy,
but its link to the faulty node was cut, and it stayed a learner. The shard served, but only as long as the faulty node did. The check was right.

**Cause.** A learner is promoted once it holds a freshness proof. That takes answers from a majority of the voters, and its own does not count. Of two voters it needed both, though as a voter it would need one.

**Fix.** If the group is one voter short of its target, and the promotion leaves the majority as large as it is, the leader also promotes a learner that has lacked nothing but the proof for 2 s. It must be in the group,
past any recovery, able to write, and no more than an election timeout behind. Safety never rested on the proof, which may lapse before the promotion is logged. The new voter serves pulls only with one.

Counting the learner's own answer was the other way. But that would make a lease that is none, and the replica would still hold it as it becomes a voter.

**Cost.** The two nodes that cannot reach each other are then voters of one group, so neither gets over a reboot until their link is mended, as in any such group.

**Test.** `a_learner_that_cannot_reach_one_of_two_voters_becomes_the_third`, with the link cut either way and both ways.

**Attacked.** By stories, each with and without the fix, and with the fault at nine moments around the promotion: a reboot or an old disk of each node, a hung disk, a leader that is cut off, a power cut,
and a pause in memory mode. With five replicas, two old disks at four moments. None lost a push or gave an old read. Regrowth after `recover` was only read: its rules count voters and ask for no proof.
Two outages were new. One is mended in [1143](1143-a-promotion-that-could-not-be-committed.md). The other is the cost above: after a power cut of all three, the shard refuses until the link is mended,
where two voters and a learner served. In return it outlives the loss of the follower, which would need `recover`.
