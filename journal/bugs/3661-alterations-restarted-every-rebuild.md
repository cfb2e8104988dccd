# 3661: Alterations restarted every rebuild

**Found** by the tester of tables, and by the [check of promises](../reviews/2422-the-promise-check-of-0.4.0.md).

**How it showed.** A rebuild of 5 s had not ended after 113 changes of an empty table's `max_rows`.

**Cause.** A new layout of any table restarted the shard's copy, its checkpoint and its split. Only pieces of one table from both sides of the change really clash.

**Fix.** A table takes its layout from its first piece. Entries up to that piece's stamp leave the layout alone, and evict nothing. So only a copy or a checkpoint that is in the middle of the altered table starts over.
After one table's second such setback, the node names it in its announcements, and the catalog puts off its next change of layout until the work is done, or has stood still for 30 s.

`recover` from a checkpoint without a log gave such a table the head's lifetime again. That [lost rows](3670-recover-evicted-rows-by-an-old-lifetime.md), so a checkpoint now also starts over if it has yet to reach the table.

| other option | why not |
|---|---|
| The shard's leader puts the entry off | Pushes that name the new version would wait too. |
| Go on in the middle of the table | A wider pool would lie in two pieces. Pieces would have to overlap, in copies, seals and manifests alike. |
| Only the catalog's rule | Two changes of an empty table would cost hours of copying. |

**Tests.** `alterations.rs`, `tests/test_alter_beside_rebuild.py`, and `a_copy_takes_a_table_that_was_altered_before_its_first_piece`.

**Cost.** An `alter` can wait for a rebuild or a split. Announcements have a new field, and a checkpoint's pieces may have another layout than its head, so the fix needs level 2.
