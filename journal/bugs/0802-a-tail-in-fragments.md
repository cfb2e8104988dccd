# 0802: Mended for few shards: one node could send nothing large, another rebooted, and their shards refused

**How it showed.** As in [482](0482-a-stuck-voter-and-a-reboot.md), with both lanes for large notes lost. The rebooted replica could not reach its floor.

**Cause.** Its floor is right, so the entries must be had, and every way to send them took large packets.

**Fix.** Where [probes](0801-status-missed-lost-large-packets.md) are lost, a witness also sends its tail in fragments of 512 bytes on the lane for small notes (`link/fragments.rs`).
Only one is under way on a link, or TCP would join them. Put together, they are the same note, only late. No rule of recovery has changed.
A tail that begins later than was asked names no commit there, since the asker must not drop its rows for a copy that cannot come. A first version left such tails out, and got stuck on one that began a single entry later.

**Cost.** Two notes in the protocol. The shard is out for about half a minute, and a round trip for each 512 bytes of the tail.

**What stays open.** The lane for small notes must still work. Real nodes with an MTU of 1,400 recover with one shard, and did not within 90 s with 8 or 16, whose statuses alone fill a packet.
Smaller frames would not help, since TCP joins them. It would take pacing that whole lane, at a price for every cluster. Such a node is all but silent, so the two histories of [481](0481-a-reboot-before-the-dead-node-is-given-up.md) apply,
and so does its story that `recover` loses nothing. Where no leader is left, `status` names the link and `recover`. The test of real processes is expected to fail with 16 shards.

Copies do not go in fragments. One is needed only if saved pushes are on the stuck node alone, which takes an old disk on a second and a third that lagged. The shard then waits, and `status` names the link and `recover`.

**Test.** `two_replicas_serve_though_one_has_rebooted_since_nothing_large_leaves_the_leader`, unchanged, the stories in `tails.rs`, `test_a_rebooted_replica_gets_its_entries_from_a_node_whose_large_packets_are_lost`, and the planted bug `fragments-mixed`.

**Attacked.** Many shards are mended by [906](0906-small-packets-for-small-notes.md). By reading only: fragments come only from holders of the cluster's secret, a link puts together one note of bounded size at a time,
and only a tail is passed on, to the same checks as any late note.
