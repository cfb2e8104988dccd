# 1040: An offer shrank while it waited, so its worker got one push a turn

**How it showed.** As [952](0952-open-large-offers-through-a-relay.md). In a story with an overloaded shard, a worker that pushed through a follower got 4 pushes saved while each of the others got about 220.

**Cause.** The leader's line shares out bytes, so a joint offer of 52 KB waited for its turn for about 8 s. A follower does not tell of the leader's queue, and after 4 s the client took the offer for lost.
After a failure it offered only one part. A repeated offer keeps its place, so that one part waited out the turn of all. Once it was saved, the next offer was large again.
A worker with a direct way did the same whenever its patience ran out.

**Fix.** An offer is as large after a failure as before, and all that is granted is sent (the client's `core/window.rs`). The grant has tested the way. Without a grant, a single part still goes first.

**Cost.** After a failure, up to 64 KiB may be sent again instead of one part, but only into room that the leader has set aside. No message or bound has changed.

**Test.** `a_worker_that_pushes_through_a_follower_gets_its_share_of_a_long_line`, where that worker now gets 320. The seed of 952 passes.

**Attacked.** The tests of crowds, overload and narrow links pass on real processes. No crowd was made to fail with `Busy` beyond what those do. For its story see [1196](../reviews/1196-three-stories-had-been-eased.md).
