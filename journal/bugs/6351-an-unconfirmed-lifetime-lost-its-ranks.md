# 6351: An unconfirmed table forgot which rows were cold, and a forgotten `alter` deleted rows (K2)

**Found by** the review of the limits, and by the tester of the fixes to `recover` ([5702](5702-a-forgotten-alter-deleted-rows.md)).

**How it showed.** The confirmation evicted 615 of 1,000 hot rows. A restore, a clone, `recover --from` and an `alter` of `admit_after` each applied the bound. Without the doubt, a lifetime that a lost `alter` had lifted deleted live rows.

**Cause.** The only way to delete nothing was to have no lifetime, and the doubt was a note that only the shard had.

**Fix.** A definition can have its expiry and its capacity suspended, and `recover` does that in the map ([6350](../decisions/6350-a-suspended-lifetime.md)).

**Tests.** `tests/recovery/test_suspended_lifetimes.py`, `test_an_alter_that_no_disk_remembers_costs_no_rows`, and the table crate's `a_suspended_lifetime_deletes_nothing_and_then_the_coldest_rows`. Its property tests of copies now draw suspended lifetimes too.

**Cost.** Level 4, and one `tables confirm` for each bounded table after a `recover` of a whole cluster.

**Left open.** A shard that returns after the `recover` with a laxer lifetime suspends only its own copy. It keeps the ranks, but a clone or a snapshot takes the map's definition. Workers of 0.5.0 do not see the suspension either.
