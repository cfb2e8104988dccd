# 5411: Ranks that forgot their writers' names together were blocked

**Found by** the tester of recorded histories (H117).

**How it showed.** Sixteen ranks each forgot a name that did not exist, took it and pushed batch 0. `resume` then said that the writer could not go on, in 2 of 481 jobs, and always behind a short partition of the catalog.

**Cause.** A shard ignores the forgetting of an absent name if it has forgotten any other name since the caller's look. The client still told the catalog the new ID, which no shard had. The next writer then seemed to be from before the forgetting.

**Fix.** The client reports no higher ID than some shard has answered with. Whoever takes the name brings that ID to all shards. A name that a shard had is always removed there, so its ID still rises.
The report's lead was to repeat the call until every shard has the ID. Among many ranks only one would win each round, and at level 2, which has no IDs, none ever would.

**Test.** `test_ranks_that_forget_their_names_together_can_train`.
