# 5127: `offsets` and `fork` failed under a quota

**Found by** the tester of the PyTorch connector, and the tester of tokens and quotas (H131).

**How it showed.** Both raised "needs a Lifetime with max_rows". The offsets of a table `ads` fell under the quota of the team `ads.`, and a plain train token was refused a fork only after it had made a table.

**Cause.** Their own tables had no limit, and a name that began with the table's and a dot.

**Fix.** They get a limit, and `offsets` raises before any range could be evicted. New folders put `-job` before the dot. `fork` begins with a call that needs the right to restore.

**Tests.** `test_a_team_with_a_quota_uses_offsets_and_forks`, `test_a_jobs_own_names_are_outside_the_team_that_is_named_like_its_table`, `test_a_plain_train_token_is_refused_before_a_fork_makes_a_table`.
