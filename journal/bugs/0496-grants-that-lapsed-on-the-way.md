# 0496: Large pushes that outlasted their grants turned each other away

**How it showed.** Six workers pushed 10 MiB each, at 10 MB/s, to idle nodes of 256 MiB. None was saved in 50 s.

**Cause.** A grant lapses after 500 ms, and its part of the node's reserve was lent to the next offer at once. So each push arrived to find the reserve lent to one that had not arrived.

**Fix.** A grant only gets a promise of the reserve. Promises hold back further promises, in all shards, but a push that has arrived competes only with others that have. So one is turned away only for a push that is
being saved. Keeping the grant while its bytes arrive was rejected: one slow worker would hold up all of its shard's offers.

**Cost.** A push that comes within its grant can be told `Busy`, if a late one has just taken the reserve. While quick workers keep the reserve full, a slow one may need several tries. The reserve's bound is as before.

**Test.** `test_large_pushes_that_outlast_their_grants_are_saved`, and `a_push_that_has_outlasted_its_grant_goes_before_one_of_any_shard_that_has_not_arrived`.

**Attacked.** One worker pushed 10 MiB at 10 MB/s among three or eight quick ones that never rested. Each of six such pushes was saved within about 4 s, after at most one more try.
