# 0481: Open: a reboot before the dead node is given up

**How it shows.** A dies, and B reboots within the grace period. Or the power fails, and A never returns. B and C have all their data, and refuse. The scenario `dead-and-reboot` is of this kind.

**Why it is open.** B and C cannot tell these two histories apart:

1. A died, and B rebooted on its own disk.
2. C was cut off. A and B saved a push. B's disk was put back to before it, and A was cut off.

Their disks, memories and messages are the same in both. Serving is right in the first, and loses an acknowledged push in the second, with only one old disk. The catalog's records are up to a second old, so they can show a loss and never its absence.
Nor may they remove A now: that takes a majority, and B's part in it is what is in doubt. Only believing the disks would help, and an old disk must cost no push.

**What is done.** `status` names `embedps recover`, and the disks that must be current for it to lose nothing. `where_the_survivors_cannot_trust_their_disks_status_names_recover_and_that_loses_nothing` checks both, in both cases.

**Test.** `test_two_of_three_nodes_serve_though_the_third_was_not_yet_given_up`, expected to fail.

**Attacked.** By reading only. The argument holds.
