# 906: With many shards, not even statuses got through a wrong MTU

**How it showed.** What [802](802-a-tail-in-fragments.md) left open. One node lost its large packets, another rebooted, and with 8 or 16 shards they refused for good.

**Cause.** TCP joined statuses and fragments into packets as large as the interface allowed. The first such packet stopped the connection for small notes.

**Fix.** That connection is made with segments of at most 1,200 bytes, which holds both ways (`net/connection.rs`). With their headers they fit 1,280, the least MTU of IPv6. Nothing in the protocol has changed.

**Cost.** More packets on that connection where a frame of statuses is longer than that. Entries and copies keep their full size.

**What stays.** A node that loses even such packets is cut off, which is [481](481-a-reboot-before-the-dead-node-is-given-up.md). With a limit of 1,000 bytes, `status` then says to check the links, and does not name `recover`.
It never does for nodes that are up and do not hear each other.

**Test.** `test_a_rebooted_replica_gets_its_entries_from_a_node_whose_large_packets_are_lost` with 16 shards, unchanged. By hand, 24 runs with 8 to 64 shards and limits of 1,280 and 1,400 bytes all saved a push within 28 s.
