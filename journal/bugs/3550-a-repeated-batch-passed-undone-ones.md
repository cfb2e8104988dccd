# 3550: After a restore, a repeated batch passed the undone ones

**Found by** the tester of recovery.

**How it showed.** A restore undid batches 1 and 2, and batch 3 failed. The writer opened the table again and repeated batch 3, which was accepted, so the two were skipped for good.
The same happened after two restores, and if the table was dropped before the restore.

**Cause.** The client owed the restored table one position, and refused only numbers from there on. The failed batch had raised that position.
A second restore forgot the debt, and a table restored after a drop did not share the origin by which the debt was found.

**Fix.** If the table has less than this process had pushed or owed, every number above its position is refused until the writer calls `resume` or goes back by itself.
The earlier table is found by its origin, or else by its name.

**Cost.** A client cannot tell a restored table from another namesake that was changed before its first batch. A writer that keeps counting in such a table must call `resume` once, too.

**Test.** `test_a_writer_skips_no_batch_after_a_restore`.
