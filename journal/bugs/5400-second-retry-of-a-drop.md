# 5400: The second retry of a drop dropped another job's table

**Found by** the tester of defaults (L120).

**How it showed.** A drop timed out, a job created the name anew, and a loop that retried on any error was refused once and then dropped the new table. A swap command that was run again swapped back, with exit code 0.

**Cause.** The client forgot its doubt as soon as it had raised, and a new process never had one. The release of a reserved name left no doubt at all.

**Fix.** A doubt lasts until a call succeeds, and is noted on the user's disk before the change is sent. A table object or `--id` names the table that is meant. See [5400](../decisions/5400-retries-of-table-changes.md).

**Tests.** `test_the_repeat_of_a_drop_spares_another_clients_namesake`, `test_a_command_that_is_run_again_does_not_swap_back` and `test_a_command_that_is_run_again_drops_a_new_table_only_by_its_id`.
