# 3032: Overload expired the rows of workers that were pushing to them

**Found by** the tester of known issues. With no fault and a lifetime of a minute, 68 of 150 workers lost saved pushes.

**Cause.** Anybody's push ended the leader's wait for the clients that it had declined, and a full line [starved some](3034-a-full-line-starved-workers.md) for longer than a lifetime.

**Fix.** Each declined or offered push is awaited by itself, and [sweeps lag behind the oldest](../decisions/3030-sweeps-lag-behind-waiting-pushes.md). That entry has the costs.

**Tests.** `a_row_lives_for_as_long_as_its_client_offers_and_is_declined`, `a_row_outlives_a_link_that_carries_offers_and_loses_the_push`, and the stories of a coming table.
