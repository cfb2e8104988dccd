# 0183: A push that timed out in the background was dropped

**How it showed.** With `prefetch`, batches 0 to 3 pushed 1, 10, 100 and 1,000 through a pause. Batch 2 got a `ShardUnavailable`
that was batch 1's, and was tried again. Then `flush` succeeded, `resume` said 4, and the row was 1,101.

**Cause.** The push runs after its caller has returned. If it raised, the client never heard of it, and the error went once to
whichever call came next.

**Fix.** It is tried until the client is closed or the process has nothing else left to do. The calls behind it keep their
timeouts, and a lookup whose prefetch has run out of time pulls anew when it is tried again. If it cannot be sent for another
reason, the client records it as refused (`Client::give_up`). So `flush` reports it, and the next batch names it as the one that
it follows, which the shards refuse until `resume`. The error itself goes to the next call of the push's own thread. For a
gradient that is not finite and has no number, that ends the matter, as it did before.

**Tests.** `test_a_batch_that_was_never_sent_is_not_passed_over`, `test_no_batch_overtakes_one_that_could_not_be_sent`,
`test_a_push_that_could_not_be_sent_is_told_to_its_thread_and_to_a_flush`,
`test_a_push_waits_out_an_outage_while_later_calls_keep_their_timeouts`,
`test_a_process_ends_and_says_so_if_its_last_push_finds_no_room`. Planted: `unsent-batch-passed`.

**Cost.** A push that waits holds up the client's later ones, also those to other shards. A writer whose gradient was not finite
in the background must `resume`, and push that batch again or give it up.

**Attacked.** Behind a push that waited for a paused or dead node, for room or to set a rate, each call kept its timeout, and `close`
ended at its own and reported the push. A gradient that is not finite and has no number is raised once, in its own thread, before any
flush of that thread returns. That is as where `backward()` raises it, and was left so. A failed prefetch was mended only in part:
[263](0263-a-prefetch-that-cannot-deliver.md).
