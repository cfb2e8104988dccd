# 1462: A table that `recover` had brought back passed for dropped

**Found** by `test_recover_keeps_the_tables_of_a_map_with_a_lower_version`, once, on an overloaded machine. A pull right after `recover` raised `TableNotFound`.

**Cause.** A request names the version that made its table. A shard on the other line of a rolled-back catalog has a higher version and lacks the table, so it answers that the table was dropped,
until it has saved the recovered set. `recover` did not wait for that. Syncs of 0.4 s show it at once.

**Fix.** After starting the catalog anew, `recover` waits for every shard that can save, as a restore does.

Raising the versions of the recovered tables would also cover clients that ask while `recover` still runs. But a table's version also tells whether its rate was ever set, which the disputes over rates rest on.
Those clients still get the error, and no wrong row.
