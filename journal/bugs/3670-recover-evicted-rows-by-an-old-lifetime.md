# 3670: `recover` evicted rows by an old lifetime

**Found** by the tester of [3661](3661-alterations-restarted-every-rebuild.md), whose fix caused it. No release has it.

**How it showed.** While a checkpoint was still in an earlier table, `max_rows` was raised from 2,000 to 100,000 and the table grew to 50,000 rows. After a crash, `recover` left 2,000, and none of the 1,000 that were older than the checkpoint. A table that had been given more `candidates` lost its counts.

**Cause.** The checkpoint's head had the old lifetime, and its pieces the new one. Without a log to lead from one to the other, the rows were held to the head's.

**Fix.** A checkpoint starts over when a table that its head defines gets a new layout before all its rows are cut. That counts as a setback, so an urgent or overdue checkpoint still ends. The steps of a shrinking only take rows away, and restart no more than they did. Copies are unchanged.

| other option | why not |
|---|---|
| Restart only if a limit is raised | Any other `max_rows` gives the pools other parts, so the way back can evict too. |
| Put the pieces' lifetimes into the state | It would hold definitions under versions that never had them. |

**Tests.** The stories `recover_keeps_the_rows_of_a_table_that_was_enlarged_during_the_checkpoint` and `checkpoints_end_however_often_their_last_table_is_altered`.

**Cost.** Altering even an empty table can restart a checkpoint. Each table can do that twice to an urgent or overdue one, and then its `alter` waits.
