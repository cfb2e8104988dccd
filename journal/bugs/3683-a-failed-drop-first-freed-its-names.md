# 3683: A failed `restore --drop-first` freed its tables' names

**Found by** a tester of the operator's tools.

**How it showed.** The restore was killed after the drop. Once the catalog had given it up, a worker that restarted created the table anew, and trained on empty rows.

**Cause.** Only the staged tables reserved the names.

**Fix.** The drop is a step of its own, and the map keeps the table's record until another takes its name or `drop_table` frees it. The next restore gets its former names and its definition from there. An empty staged table as a placeholder would have held up splits, and a full node gives those up.

**Test.** `test_the_names_stay_reserved_after_a_restore_is_killed`.

**Cost.** It needs level 2. Dropping a name that no table has takes one more request.
