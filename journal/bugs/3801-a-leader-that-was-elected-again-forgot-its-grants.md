# 3801: A leader that was elected again forgot its grants

**Found by** the developer who looked for unreliable tests, by pausing nodes for a second during `test_rows_outlive_a_granted_push_that_is_slow_to_arrive`.

**How it showed.** A push took 20 s on a narrow link. Meanwhile its leader lost the lead and won it back. The push was saved, but all 8,000 rows had expired first, and lost their earlier pushes.

**Cause.** A leader's awaited pushes lived for one term. A new leader gives clients 12 s to tell of their pushes, but on this connection every word waited behind the push.

**Fix.** A replica keeps the granted pushes of its last term for its next one, with their teams and their deadlines.

**Not chosen.** A new leader could wait for every large request that began before its election. But it does not know their shards or teams, so one team could hold up everybody's expiry.

**Cost.** If the push was saved by a leader in between, its grant can still delay expiry: for 12 s, or while its connection brings large requests, until that client's next push to the shard or the grant's deadline.

**Test.** The story `a_row_outlives_a_granted_push_that_arrives_while_its_leader_is_elected_again`.
