# 3621: The late node of a returning zone was given up at once

**Found by** the tester of the operator's tools.

**How it showed.** Two nodes of a zone returned after two grace periods. The third came 9 s later, and 20 of 36 replicas had been built anew by then.

**Cause.** A replica that returns from a reboot starts a new term, so the catalog got a new leader. That one was told of the third node's long silence, but not that its zone had been away.

**Fix.** A new leader finds the absent zones in the silences that it is told. Once a zone is back, the silence of its late nodes is handed on as counted from then.
The story then showed the same mistake for stalls: a new leader blamed the late node for what it had missed. It now excuses every node whose absence began before its time, for one grace period.

**Cost.** A late node may be waited for one more grace period.

**Test.** `test_a_zone_that_returns_in_time_only_catches_up`, and the story `the_last_node_of_a_zone_gets_a_grace_period_from_a_new_leader_too`.
