# 3918: Two fixes met in one test

**Found by** a full run of the tests.

**How it showed.** In 8 of 12 runs, the `recover` of a reader's test left the other shard closed.

**Cause.** That shard goes back to before a restore, and since 3920 it rightly needs `--empty`. The test was written beside that fix. In the runs that passed, the shard had presumably heard of the restore first, which hides the gap from `recover`. That is a lead.

**Fix.** The test gives `--empty`. It reads only the sound shard, and its assertions are the same.

**Test.** `test_a_reader_does_not_go_back_to_the_table_that_a_restore_had_replaced`.
