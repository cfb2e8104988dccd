# 0200: A restore reported success with the old tables in place

**How it showed.** Two of the catalog's three nodes confirmed a restore's last step and were destroyed. The catalog was recovered from the third. The restore exited with 0, and the old rows were served.

**Cause.** It looked for its tables by ID, which also finds them while they are staged.

**Fix.** `Staged::placed` fails if they are still staged. The restore asks again after the shards have confirmed, since the catalog can be lost while it waits for them.

**Test.** `test_a_restore_that_reports_success_has_put_its_tables_in_place`.

**Cost.** One more request to the catalog. A restore fails if all its tables are dropped or replaced before it returns.

**Attacked.** A second reader went through the losses of the catalog before and after each check, and ran the test again on a busy machine. Nothing was found.
