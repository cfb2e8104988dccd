# 0801: `status` missed a link that loses only large packets

**How it showed.** Two followers had a wrong MTU between them. `status` said healthy, and stopping the leader stopped the shard ([486](0486-healthy-while-idle.md)).

**Cause.** Only statuses crossed that link, and they are small.

**Fix.** Every 8 s a node sends each fellow voter a probe of 10 KB, which is more than a jumbo frame (`link/probes.rs`). One without an answer is repeated every 2 s, while the peer is heard.
After five, the group is not healthy, and `status` names the two nodes. Probes take the lane for copies, so a lost one holds up no entries and no votes.

**What failed.** At a fixed rate, probes broke four stories with links of 3 to 20 KB a second. Now a link that has carried more than a probe gets one a minute, and the next waits from the last answer.
A link on which entries queue up gets none, and entries that stand still count as a lost one. No story was changed.

**Cost.** Two notes in the protocol, and a field in a replica's report. About 1.3 KB a second to each fellow voter's node, and the connection for copies no longer closes when idle.
Over a faulty link a lost probe also holds up small maps, until the connection is replaced. The fault shows after up to 20 s, or 70 s on a link that small entries keep busy, and for up to 8 s after it is mended.

**Test.** `while_status_says_healthy_the_followers_can_pass_entries_to_each_other`, unchanged, and `status_names_a_link_that_loses_large_packets_for_as_long_as_it_does`. The test of [802](0802-a-tail-in-fragments.md) has real packets dropped.

**Attacked.** Real nodes on a busy machine went through 100 s each of restarts, pauses and cuts of up to 12 s, large pushes and idleness. None of 1,200 calls of `status` told of large packets.
An idle node with 8 shards sent another 11 KB a second, probes included.
