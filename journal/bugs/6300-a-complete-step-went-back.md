# 6300: Open: new writers take the rows back after a step that was complete

**Found by** the tester of the fixes to `Checkpoints`.

**How it showed.** A job was killed after a step that had left a table out. With other writers, `resume` discarded all training since the checkpoint.

**Cause.** The tables that a step leaves out advance only when the next number begins, since the step may have a second block for them. Until then, a complete step and one whose second block was still to come have made the same calls. So no record can tell them apart.

**Not fixed.** Each outcome in that state breaks one rule.

| Option | Verdict |
|---|---|
| Raise, if every writer has its last step on all shards of some table | It was built, and taken back. The state is the usual one for a job with a rare table, since a kill mostly falls in the next forward pass. `test_each_sample_counts_once[3]` failed, because its job no longer went on by itself. |
| Take the step for complete, unless the folder has a note that the job has had two pushes under one number | It goes on by itself and keeps the rows, and `close` has a like rule. But it is a guess: if the kill cuts the job's first such step, that block's samples are skipped in silence. Not built. |
| Advance the other tables with the step's first push | A second block under that number would be refused, which breaks loops with one block for each task. |
| Let the new writers replay the step for the tables that lack it | That is exact only if no rank has pushed to those tables, and the step's samples do not depend on the number of ranks. |
| Go back | It stays. Each batch counts once, and the job goes on by itself. |

An exact fix needs the loop to say that a block is its step's last, which would be a new argument.

**Test.** `test_other_writers_keep_a_step_that_was_complete` in `tests/known_issues`.
