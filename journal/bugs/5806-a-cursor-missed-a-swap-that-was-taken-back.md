# 5806: A cursor that was used again missed a swap that was taken back

**Found by** the second tester of the clients.

**How it showed.** A reader applied the rows of a table that had been swapped in, and died before it saved its cursor. The table was swapped out again. The old cursor went on as if nothing had happened, and the store kept the other model.

**Cause.** A cursor was good if its cluster and table matched. Nothing said that the name had had another table in between.

**Fix.** The cursor holds the table's [name fence](../decisions/5401-name-fences.md), and starts over if that has moved. The table's version would not do, since each change of the learning rate raises it. The catalog keeps fences from level 4 on, so the bug remains until `finalize`. Earlier cursors count as having seen no fence. Release 0.5.0 refuses the new ones.

**Test.** `test_a_cursor_starts_over_if_its_name_has_had_another_table_meanwhile` in `tests/serving/test_changes.py`.
