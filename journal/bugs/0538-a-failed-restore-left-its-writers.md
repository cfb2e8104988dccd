# 0538: A restore that failed left its writers' names behind

**How it showed.** After "nothing was restored", `writers()` listed a name that had been forgotten.

**Cause.** Positions went with their tables, and names only on request.

**Fix.** A name that nobody has taken, and whose tables are all gone, guards no batch. A leader looks for such names when it is elected, after a drop and after a restore's request, and logs `ForgetStrays`.
That is a new kind of entry, so old logs replay as before. A restore that fails waits until the shards have heard of the drop.

**Cost.** The leader walks its writers at those times. A restore that fails for a shard that is down takes up to a second longer to say so.

**Test.** `test_a_restore_that_fails_leaves_no_writers_behind`, `only_names_that_nobody_holds_and_whose_tables_are_gone_are_strays`. Planted: `held-name-forgotten`.

**Attacked.** By reading, and by the replays of [536](0536-a-snapshot-had-pushes-refused.md). A stray has no position in a table that is there or still to come, so no position that is needed goes with it.
