# 1155: After a restore and a resume, `flush` reported a batch that had been pushed again

**How it showed.** Another client restored a table, and so a writer's batch failed. The writer opened the table again, resumed, and pushed that batch, which was saved.
Its next `flush` or `close` still raised `PushError` for it. The rows were right. Since [1101](1101-an-unsent-push-crossed-a-restore.md), an unsent push of PyTorch's ended so too.

**Cause.** `resume` answers for the failed batches of its tables, which it knew by their IDs. A restored table has a new one.

**Fix.** The client keeps the origin of each restored table that it pushes to. `resume` also answers for older tables of the same origin.

**Cost.** 16 bytes for each such table.

**Test.** `test_a_resume_answers_for_the_batches_of_a_table_that_a_restore_has_replaced`, and `a_resume_answers_for_the_tables_that_its_own_have_replaced_and_for_no_other`.

**Attacked.** By reading only. A failure is dismissed only if each of its tables is a resumed one, or an older one of the same origin. Nothing was found.
