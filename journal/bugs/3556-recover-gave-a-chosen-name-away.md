# 3556: `recover --name` gave the chosen name to another table

**Found by** the tester of recovery.

**How it showed.** A rollback undid the rename of `trial` to `live`, and a job created `live` anew. `recover --name ID=live` said that the first table gets that name, but set it aside. Jobs read zeros for its rows.

**Cause.** A shared name went to the table with more rows, whatever the operator had chosen.

**Fix.** A chosen name prevails, and the namesake is set aside. The node that starts the catalog leaves it there, even if its own map has the namesake as it was created.

**Tests.** `test_a_chosen_name_is_taken_from_a_namesake_with_more_rows` and `a_new_table_that_was_set_aside_does_not_get_its_name_back_from_a_rival`.

**Cost.** None.
