# 5117: An empty folder put untrained dense layers on trained rows

**Found by** the tester who reproduced the known issues (W101, K12).

**How it showed.** With a mistyped folder, `resume` returned step 40 with fresh dense layers. With `offsets`, 300 of 400 samples counted twice.

**Cause.** It accepted the rows' position with a warning.

**Fix.** It raises if a table has any position or any job's mark, unless it is given `adopt=True`. Jobs without writers mark their tables too. Rows with neither cannot be told from loaded initial values, and are taken for those.

**Tests.** `test_trained_rows_beside_an_empty_folder_must_be_adopted`, `test_an_old_copy_of_the_folder_is_refused`.
