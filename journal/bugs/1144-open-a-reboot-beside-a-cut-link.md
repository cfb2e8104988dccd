# 1144: Open: two voters that cannot reach each other do not get over a reboot

**How it shows.** The link between B and C is cut, and both reach A. The power fails, and all three start on their disks. The shard refuses until the link is mended. Nothing is lost.

**Cause.** A rebooted replica must hear from the other voters before it trusts its disk, and asks them itself. [1141](1141-a-learner-waited-for-a-proof-for-ever.md) made that likelier, since it promotes a learner across such a link.

**What was tried.** [1143](1143-a-promotion-that-could-not-be-committed.md) mends the reboots before that promotion, but for its last tick. Without 1141 this story serves, but the loss of B then needs `recover`, which is worse than waiting for a link. So 1141 stays.
A could pass the questions and answers on. That changes the protocol at the rule on which every old disk depends, and was not built.

**Test.** `a_shard_gets_over_a_power_cut_though_its_new_voter_cannot_reach_another`, expected to fail.
