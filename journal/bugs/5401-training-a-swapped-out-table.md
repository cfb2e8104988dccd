# 5401: Workers trained a swapped-out table in silence

**Found by** the tester of defaults (L121).

**How it showed.** Of 21 acknowledged pushes to `users`, the table of that name had one after a clone and a swap.

**Cause.** Pushes name tables by ID, and nothing compared the name. Two renames, or a rename and a clone, did the same.

**Fix.** The client refuses a push once its map shows another table under the opened name. Until then the shard's leader refuses it, by a fence that the catalog keeps in the table. See [5401](../decisions/5401-name-fences.md).

**Tests.** `test_no_push_is_saved_in_a_table_whose_name_has_gone_to_another`, and the test in `crates/table/src/fence.rs`.
