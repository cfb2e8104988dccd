# 5128: With a team's token, `roll_back` took the rows back, raised, and left a job that could not start

**Found by** the tester of tokens and quotas (H132).

**How it showed.** It took any writer outside the prefix that had once pushed to the table.

**Cause.** The old writers were fenced after the restore. And a team's restore turns other names into `(unlisted)`, which stops every writer without a position.

**Fix.** Fences, and the check for a writer's later batches, come first. The job then raises its own writers to the checkpoint's position. Forgetting `(unlisted)`, as the report proposed, would also have let the strangers count their batches again.

**Tests.** `test_a_team_goes_back_to_a_checkpoint_of_a_writer_outside_its_prefix`.
