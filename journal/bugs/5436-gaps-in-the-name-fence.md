# 5436: A restore or a second rename let pushes through the name fence

**Found by** the tester of the fixes to backups and copies.

**How it showed.** After a swap, a worker restored its tables, and its old object pushed again without an error. After two renames of a table, an idle worker's first pushes were saved although another table had taken the first name.

**Cause.** A restore gave the object the table's present name. The [fence](../decisions/5401-name-fences.md) remembered only the last rename.

**Fix.** An object keeps the name under which it was opened, and its client fetches the map that has the restored table. The fence remembers up to 64 renames.

**Tests.** `test_after_a_swap_a_job_saves_and_restores_its_own_table` and `test_no_push_is_saved_in_a_table_whose_name_has_gone_to_another`.

**Left open.** A push carries one version, which a `set_lr` after the rename takes past the fence. It would need a second one, at which its tables were opened.
The same tester saw that an `alter` of the optimizer puts the present rate into the definition. The record has one rate for both, so that needs a new record too. Both are known issues.
