# 3336: `recover` undid an `alter`, and sound shards deleted their rows

**Found by** the tester of operators' tools.

**How it showed.** A table's `max_rows` was lifted. The catalog went back to before that, and a job set the table's rate twice. After `recover --yes`, a sound shard had 1,000 of its 9,997 rows. The plan had named neither.

**Cause.** Of two lines of maps, the whole definition with the higher version won. Both lines use the same versions.

**Fix.** Definitions are merged setting by setting ([3340](../decisions/3340-two-lines-of-maps.md)). Nodes report every table that differs from their map's, and the node that starts the catalog merges likewise.

**Tests.** `test_a_lifetime_that_was_lifted_deletes_no_rows`, `a_rate_that_the_log_has_set_since_the_plan_undoes_neither_its_name_nor_its_lifetime`, and those of `table/src/merge.rs`.

**Cost.** If both lines may have altered the lifetime, the table gets the laxer one, and may need more memory until it is altered again.
