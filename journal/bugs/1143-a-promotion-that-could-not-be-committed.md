# 1143: A promotion that could not be committed kept a rebooted voter out

**How it showed.** In stories against [1141](1141-a-learner-waited-for-a-proof-for-ever.md). A shard had two voters, and a learner that could not reach the follower. The follower's disk hung and it was rebooted, or it lost power
up to 0.7 s before the learner's time ran out. The shard then refused until the link was mended. Before 1141 it served. With five replicas, two such followers did the same. Nothing was lost.

**Cause.** The learner's proof had also shown that a majority of the voters were at work. Without it, the leader logged a promotion that it could not commit. A rebooted voter must ask every voter in the best log,
so it waited for the learner. And the learner did not count, since its promotion was not committed.

**Fix.** Before such a promotion the voters must save an empty entry, and be able to write. It is the trial that comes before a given-up voter is removed.

**Cost.** One entry and a tick. A follower that fails within that tick, or before it has confirmed the promotion, still meets this outage, as it does if its link is cut just after any other promotion is logged.
No leader can know beforehand that an entry will be committed.

**Test.** `a_voter_that_cannot_reach_the_learner_gets_over_a_reboot_before_the_promotion`.

**Attacked.** By reading only. The trial adds a condition to a promotion and removes none. What is left is [1144](1144-open-a-reboot-beside-a-cut-link.md).
