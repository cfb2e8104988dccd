# 0967: Large messages that arrived slowly added up past the memory limit

**How it showed.** Sixteen workers with the cluster's secret each sent a part of 5 MB, whose end took ten seconds. A node of 64 MiB with hardly any rows reached 71.

**Cause.** The gate of [896](0896-large-buffers-that-nobody-summed.md) let in one message a second without room, whether or not the last such one had ended.
Clients and peers also stood in one line. So on a node without room an append, and all behind it in its lane, would wait a second for each client ahead of it.

**Fix.** Clients and peers each have a line, and of each line only one message at a time is read without room (`node/memory.rs`). That one ends, or its connection does once it is silent, so nothing waits for memory to be freed.

**Cost.** While there is no room, a slow sender holds up the large messages of its line for as long as its own takes. On a node that has no room even at rest, a train token can do that to other clients on purpose. Small messages never wait.

**What it does not cover.** A process that is at rest within three messages of its limit could still pass it, by one from each line and one from the disk. No run has got there: pushes are refused a quarter of the slack before.

**Test.** `test_large_pushes_that_arrive_slowly_do_not_add_up_past_the_limit` and `without_room_clients_are_read_one_at_a_time_and_hold_up_no_peer`. The planted bug is `overdrafts-add-up`.

**Attacked.** By reading only. A message takes its role's room first, then the front of its line, then the overdraft, whose holder waits only for its own socket. So there is no deadlock, and the gate changes no answer.
One slow peer holds up the large messages of all other peers while there is no room, as the cost says.

**Since shown.** A full node of 64 MiB does pass its limit. See [1043](1043-large-deletions-on-a-full-small-node.md).
