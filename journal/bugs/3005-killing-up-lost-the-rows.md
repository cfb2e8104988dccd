# 3005: Killing `embedps up --data` lost the rows in memory mode

**Found by** the tester of the operator's tools.

**How it showed.** After SIGKILL of the command alone, every shard was closed at the next start.

**Cause.** The nodes exited at once when their standard input closed.

**Fix.** Nodes whose data is kept stop in good order instead. They outlive the command by the time that takes.

**Test.** `test_the_nodes_write_their_rows_when_up_is_killed`.
