# 0415: A schedule trusted its own memory of the table's rate

**How it showed.** After a job with `CosineAnnealingLR`, the next job's rows did not move at all. After a restore, or a `set_lr` that timed out, they moved 100 times too far.

**Cause.** The schedule was written into the table's rate in the catalog, and each worker only remembered what it had last written there.

**Fix.** The catalog holds the user's rate alone. A section of gradients can end in a factor, by which the optimizer multiplies that rate for this section. It is in the batch's bytes, so a retry, the log and
every replica have the same one. A factor of 1 is left out, so such a push and every log of 0.2.0 mean what they did, to the bit. A factor that is negative or not finite is refused in PyTorch, in the client and before the log.
Modules of one table that have different factors in one step are refused too, since a row takes one step.

FTRL's weights are proportional to its rate, so a warm-up would have shrunk all that a row had learnt, and 0 would divide by 0. There the factor scales what the step adds to `z`, and a step at 0 changes nothing.

**Cost.** Four bytes for each table and shard in a scheduled push, and a multiplication for each row. A new action in the batch, which 0.2.0 cannot read.

**Test.** `test_the_rows_rate_does_not_depend_on_what_was_left_in_the_catalog`, `test_a_rate_that_could_not_be_set_is_set_later`, `test_factors_are_replayed_from_the_log_and_are_the_same_on_all_replicas`,
`a_factor_scales_its_own_step_and_no_other`, `a_factor_stays_with_its_section`; planted: `factor-ignored`, `any-factor-passes`. Two tests in `test_torch_background.py` delay the push one call further down, since it no longer goes through `push_many`.

**Attacked.** Three workers, one a named writer and two with `prefetch`, pushed random factors to two tables while nodes were paused, killed, and all killed at once. In three runs every row had the exact sum, and the replicas agreed. A second reader found the two changed tests as strict as before.
