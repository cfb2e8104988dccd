# 1134: Open: `recover` can keep the earlier of two learning rates

**How it shows.** A rate is set, and the catalog's disks go back to before that. The catalog, which knows no better, takes a second rate. Then the shards that know the first return, and it halts.
`recover` keeps the first rate, if that has the higher version. Its plan lists the table.

**Cause.** [1130](1130-recover-took-a-rate-back.md) brought it. It keeps the higher version, and versions of two lines of maps do not say which came last.

**What was tried.** Both rules. To keep the newest map's rate, as before 1130, is right here. But it loses every rate that was set only before the rollback, which needs one call less, and the plan said nothing of that. So 1130 stays.
A rule for both must know where the lines parted, and so whether the newest map's rate was set since. The shards' reports do not say. That takes a change of protocol, which was not made.

**Test.** `recover_keeps_the_rate_that_was_set_after_a_rollback`, expected to fail.

**Fixed** in [1371](../decisions/1371-recover-asks-instead-of-guessing.md).
