# 0519: A read token stopped training

**How it showed.** With 20,000 requests a second for the map or a report, a worker made 2 to 7 steps in place of 300.

**Cause.** A request paid by its own size, and the one task that runs the node built and encoded every answer.

**Fix.** The CPU time for those answers is counted (`node/allowance.rs`). Read tokens get an eighth of it, and one connection a thirty-second. Beyond that they are told `Busy`. Pulls are not affected.
That alone failed on an overloaded machine, where even the declines queued up ahead of the worker: it kept 1 to 13 steps of about 60. So a reader's connection is also read no faster than about
150 such requests a second, or 1,500 for a leader, and only a few at once.

**Cost.** Thousands of readers that start together may have to ask again for a large map. Readers that flood on many connections can keep the map from other readers.

**Test.** `test_a_read_token_does_not_stop_training`, `a_flood_gets_its_share_of_the_time_and_no_more`.

**Attacked.** With floods on 200 connections, which stopped training ([691](0691-readers-on-many-connections.md)), and `status` beside other readers, which called nodes down ([692](0692-status-beside-other-readers.md)). A hundred honest readers that start together were served within a second. Its test passed three times in three on a machine that was overloaded sevenfold.
