# 0952: Open at first: a cut-off worker's backlog crawls when room is short

**How it showed.** `embedps-sim --lasting --seed 31002840 --trace` fails with "a sound majority does not serve". Worker 3 cannot reach n0, which leads shard 0, and pushes through followers. The seed leaves only 1,030 bytes for pending pushes. The shard's five replicas are level, and it saves 785 pushes in the 30 s. But from 25 s on that worker gets one push saved every 7 to 9 s, so older ones are still unanswered at the end. The run stops there, before its history is judged.

**Cause.** With `--messages --shard 0`, one round repeats. The worker makes a joint offer of about 52,000 bytes for its backlog, and gets no grant. After 4 s it begins a new attempt, mostly through another follower, with an offer of a few hundred bytes. That is granted after 1 to 4 s, or is repeated. One push is saved, and the next offer is large again. Its large offers straight to the leader of shard 1 take over 2 s, but are granted, and many pushes follow each.

Not proved: that the large offer merely waits its turn behind the other workers, and that the client takes it for lost because a relay's connection says nothing of its fate. Nor is it known whether n4, which cannot send to most nodes and is no member of shard 0, has a part in it, or whether this happens with the default limits.

**Fix.** None was tried. A lead: in the client's `core/window.rs`, keep joint offers small after one was given up, or let a repeated offer keep its place at the leader.

**Test.** `a_worker_that_pushes_through_a_follower_gets_its_share_of_a_long_line` is expected to fail. That worker gets 4 pushes saved where the others get 240.

**Since mended.** See [1040](1040-an-offer-shrank-while-it-waited.md).
