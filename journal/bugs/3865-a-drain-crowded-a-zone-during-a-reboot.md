# 3865: A drain crowded a zone while its own zone rebooted

**Found by** trying [a lead](../reviews/3860-what-came-of-the-leads.md), in the simulator.

**How it showed.** Repairs were paused, a node was being drained, and its zone rebooted. Its replicas went to the other two zones, one of which could then save pushes by itself.

**Cause.** A move may crowd a zone if it fills a gap, and any drained voter that was down counted as one.

**Fix.** During a pause it counts as one only if it has been given up. Without a pause, to drain an absent node still means to rebuild it at once.

**Test.** `a_drain_that_the_reboot_of_its_zone_interrupts_crowds_no_other_zone`.

**Cost.** To rebuild an absent zone during a pause, drain all its nodes in one command.
