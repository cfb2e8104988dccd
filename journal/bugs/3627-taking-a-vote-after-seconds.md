# 3627: Open: taking a silent voter's vote after a few seconds makes things worse

**The problem** is that of [481](0481-a-reboot-before-the-dead-node-is-given-up.md). A review proposed to shrink its window from the grace period to seconds, by the demotion of [3620](3620-a-reboot-beside-a-lost-zone.md).

**The model** is `crates/model/src/demotion.rs`. It commits an entry in one step, and has three replicas.

- Demoting at any time loses nothing beside one old disk or stale mark. That held in 14,782,508 states, with five entries and two reboots. The test has smaller bounds.
- After a demotion, two sound replicas of three may elect nobody.
- Letting the learner stand in then loses a push: it saves one with B, B's disk is put back, and C vouches for B.

**Tried.** The wait was set to the time after which a node counts as down, which is 2 s by default.
4,300 seeds of the plain mode, `--removals`, `--turnover` and `--rollbacks` passed, and lost nothing. But 27 of 1,000 seeds of `--lasting` failed, with "a sound majority does not serve" and "a minority has removed a sound voter".

**Why it was not kept.** A node that is paused, cut off or restarted for some seconds could no longer stand in for the next one that fails. That works today, and would then be an outage, or need `recover`.
Nor would it pass the open test, whose reboot comes at once.

**Test.** `test_two_of_three_nodes_serve_though_the_third_was_not_yet_given_up` is still expected to fail. `a_voter_that_returns_within_the_grace_period_makes_a_majority_at_once` holds what would be lost.
