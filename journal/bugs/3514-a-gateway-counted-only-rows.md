# 3514: Waiting lookups took nine times a gateway's room

**Found by** the reviewer of the code, with 250 large lookups of a narrow table during an outage.

**Cause.** Only the rows were counted, and not the message, its IDs or the plan.

**Fix.** Requests have a room of their own, which is taken from a message's announced length before it is read. Lists of tables are counted too.

**Cost.** One more copy of each request. By default, about 55 calls of 100,000 IDs can be under way at once.

**Test.** `test_calls_that_wait_for_a_shard_stay_within_the_gateways_room`.
