# 3555: `recover` revived a bound that a rollback had undone, and evicted later rows

**Found by** the tester of recovery.

**How it showed.** A table got `max_rows=2000`, and the catalog went back to before that. Then 10,013 rows were acknowledged. `recover --yes` evicted 9,013 of them, and its plan named no lifetime.

**Cause.** A lifetime that only one line had altered was taken whole, as the later one ([3340](../decisions/3340-two-lines-of-maps.md)). But the other line's rows may be later still.

**Fix.** Between rival lines, the lifetime always spares the rows of both, even if one has the table as it was created. The plan names the result if it overrules an `alter`.

**Tests.** `test_a_bound_that_the_rollback_undid_deletes_no_later_rows` and `a_bound_deletes_no_rows_of_a_rival_that_never_had_it`.

**Cost.** A bound that only one line has must be set again after `recover`.
