# 0124: Of two histories, `recover` kept the one that the map named

**How it showed.** Two runs did not know of each other, and the shard halted. The third kept 3 pushes and not 103, or an empty history and not the one with all rows.

**Cause.** Being of the map's history ranked above the count of pushes.

**Fix.** The count decides (`admin/remains.rs`), and the plan prints it for each replica and checkpoint. A history outranks one that it has replaced, but only once it can have saved pushes of its own.

**Test.** `test_of_two_histories_recover_keeps_the_one_with_the_most_pushes`, `test_two_forced_runs_at_once_and_a_third_lose_no_old_rows`, `of_two_histories_the_plan_keeps_the_one_with_the_most_pushes_and_counts_both`.

**Cost.** The plan has a line for each shard.
