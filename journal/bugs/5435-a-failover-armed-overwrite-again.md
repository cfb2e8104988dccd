# 5435: The drop of `_follow` in a failover armed `--overwrite` again

**Found by** the tester of the fixes to backups and copies.

**How it showed.** The operator dropped `_follow` in order to follow in the opposite direction. A supervisor then started the old command, which deleted all 500 rows that had been trained since.

**Cause.** The records were the only sign that a follower had written under the name of a table that it had taken over.

**Fix.** The follower's writer name is a second sign, which outlasts that drop. A follower looks for it before it takes the name itself, and remembers the names that it has used.
Demanding the version of every table whose rate has ever been set would need no look, but would also refuse the first takeover of most trained tables.

**Test.** `test_no_command_that_took_a_table_over_does_so_again_once_it_is_trained`.
