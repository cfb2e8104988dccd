# 3454: Rows expired early in a clone or a snapshot

**Found by** the tester of expiry, in a clone that was taken after a long restore or after refused pushes.

**Cause.** A hold puts off a table's expiry and leaves the rows' marks alone. A cut had only the marks.

**Fix.** A cut takes each table's hold along, and reports the rows from before it as younger by that hold's grace. A sweep's lag is left out: it protects rows for pushes that still wait, which the cut lacks, and after an election it is endless and would renew every row.

**Cost.** Such rows expire as late in the copy as in the source.

**Tests.** `tests/test_cloned_holds.py`, and `a_hold_makes_only_the_rows_from_before_it_younger_in_a_cut`.
