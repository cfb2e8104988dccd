# 0500: After a rollback, a push hung if the leader that the client knew was gone

**How it showed.** All nodes went back to disks with lower terms, and the client's last leader was killed. Its push was never sent.

**Cause.** A lower term was believed only from the known leader itself.

**Fix.** Anybody's word counts while the known leader is gone or has been silent for 2 s, unless another node has named it within the last second. That exception keeps a stale node from disturbing a detour.

**Cost.** Now and then a request goes to a former leader, which declines it. Hints bear on time alone.

**Test.** `test_a_push_ends_after_a_rollback_though_the_last_leader_that_it_knew_is_gone`, and `a_leader_of_a_lower_term_is_believed_once_the_known_one_is_gone_or_silent`.

**Attacked.** By reading only. The hint chooses where a request goes and nothing else. The claims that a node must hold before it serves rows do not depend on it, so it can give no old rows.
