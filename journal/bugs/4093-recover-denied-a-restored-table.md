# 4093: `recover --from` denied that the snapshot had a table which was restored from it

**Found by** the tester of the operator's tools.

**How it showed.** `live` was renamed to keep it, and then restored. Even with `--same-table live`, the command said that the snapshot had no such table.

**Cause.** Each of the snapshot's tables was given out once, and the renamed one took it by its ID.

**Fix.** A table that was restored under that name gets the rows too, if `--same-table` names it. Otherwise the error suggests that option.

**Test.** `test_a_table_that_was_set_aside_and_its_restored_copy_both_get_rows`.
