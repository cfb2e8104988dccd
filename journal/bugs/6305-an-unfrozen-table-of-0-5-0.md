# 6305: A table that a job of 0.5.0 had unfrozen got its batches twice

**Found by** the author of [5144](5144-a-resume-forgot-an-unfrozen-table.md).

**How it showed.** Without writers, the other tables went back to the checkpoint, and this one stayed.

**Cause.** That release neither saved such a table nor recorded its unfreezing.

**Fix.** The first rollback after such a run records the tables that have rows and that the checkpoint lacks. A push to one raises until `resume(adopt=True)`. To refuse in `resume` would stop every job that only reads a pretrained table.

**Test.** `test_a_table_that_was_unfrozen_and_never_saved_gets_no_batch_twice`.

**Cost.** A job whose unfreezing comes after the upgrade is refused once, needlessly.
