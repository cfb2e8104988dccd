# 0770: Slow pushes of workers with tokens kept the others waiting

**How it showed.** As in [731](0731-slow-pushes-keep-pulls-waiting.md): four slow pushes held their role's room for unfinished requests, and a fifth worker's pull timed out.

**Cause.** Slow senders could hold all of that room. Room for pulls alone would not do: a worker has one connection to a node, so its pulls wait behind its own push.

**Fix.** Only half of the room may be held for any time (`node/unfinished.rs`). A request in the other half gives way if it has taken 2 s, others wait, and the first half has no room for it. The node passes over the rest
and answers `Busy`. It remembers that of the connection, whose next try waits for the first half and never gives way. So there is no deadline, as there was in [497](0497-a-deadline-for-requests-with-tokens.md).
A request of up to a sixteenth of the largest size has only one larger one ahead of it in line.

**Cost.** When the room is short, a slow worker sends one request twice, and again only if it has since been quick with such a size, or sends under half of it. Slow workers then share half of the room, and their
pulls wait behind their own pushes. A quick worker's large push waits up to 2 s for each slow one ahead of it that has not been found slow yet. Requests that are too large for the node use only the first half.
Like any push that is still on its way, one that gives way keeps no row from expiring. A token's holder who connects anew each time can still hold up others of its role. No message has changed.

**Test.** `test_a_pull_does_not_wait_for_the_slow_pushes_of_others`, `test_slow_pushes_that_give_way_to_a_quick_worker_are_saved_once`, `quick_requests_pass_slow_ones_and_none_is_sent_more_than_twice`.

**Attacked.** Twelve workers sent two large pushes each at 1.5 MB/s, to one node and to three, with and without a quarter of all connections being cut every 3 s. Each push was saved once. The links carried 1.0 to 1.5 times
their bytes, or up to twice with the cuts. Whether any was relayed was not checked. Reading found no cycle among the three waits. Its tests are as strict as before.
