# 3221: `recover` refused a plan that had not changed

**Found by** CI, and explained by the tester of unreliable tests.

**How it showed.** `recover --yes` said "the cluster has changed since the plan was drawn", in 3 of 400 runs of
`test_a_copy_that_has_lost_its_source_hides_nothing_that_the_disk_reads_again[checkpoint]`.

**Cause.** A plan listed a history once for each node and replica that knew it, and two plans were compared by that list. It shrank when an
invitation lapsed, or an empty node stopped.

**Fix.** The field is a set. It keeps its order of insertion, because a new history remembers only the latest of those that it replaces.

**Test.** `test_a_plan_still_holds_after_an_empty_node_has_stopped`.
