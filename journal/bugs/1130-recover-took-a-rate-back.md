# 1130: `recover` of the catalog took a learning rate back

**How it showed.** Suspected in [1071](../reviews/1071-the-rest-of-the-rust-read-anew.md), and proved by a story. A rate was set, and the catalog's disks went back to before that. The sound shards still trained with it.
`recover` gave them the old rate again, and its plan said nothing of that.

**Cause.** Of other maps and of the shards, only the tables that the newest map lacked were kept.

**Fix.** A table with a higher version is kept too, under the name that it has in the newest map, and the plan lists it. The shards' reports, the plan and the chosen node share one rule (`TableSet::to_keep`).
That node may find a later map in its log than the plan had. It then leaves out what that map has overtaken, so a kept rate undoes no later rate and no drop.

**Cost.** None in speed, and no message has changed its form. If both lines of maps have set the rate of one table, their versions do not say which came last. The higher is kept, as one of the two must go.

**Test.** `recover_keeps_a_learning_rate_that_only_the_shards_know`, which fails without the fix, and `a_rate_that_the_plan_keeps_undoes_nothing_that_the_log_has_done_since`. Planted: `recovered-rate-goes-back`.

**Attacked.** By reading. A rate from a history that an earlier `recover` has replaced cannot undo one that was set since, as the versions leap. But if both lines have set a rate, the higher version can be the earlier rate, where the newest map's was kept before.
The reports do not say where the lines parted, so this looks just like a rate that only one has set. The plan lists the table then, and the docs now say to set its rate again.
