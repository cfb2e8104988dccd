# 0906: With many shards, not even statuses got through a wrong MTU

**How it showed.** What [802](0802-a-tail-in-fragments.md) left open. One node lost its large packets, another rebooted, and with 8 or 16 shards they refused for good.

**Cause.** TCP joined statuses and fragments into packets as large as the interface allowed. The first such packet stopped the connection for small notes.

**Fix.** That connection is made with segments of at most 1,200 bytes, which holds both ways (`net/connection.rs`). With their headers they fit 1,280, the least MTU of IPv6. Nothing in the protocol has changed.

**Cost.** More packets on that connection where a frame of statuses is longer than that. Entries and copies keep their full size.

**What stays.** A node that loses even such packets is cut off, which is [481](0481-a-reboot-before-the-dead-node-is-given-up.md). With a limit of 1,000 bytes, `status` then says to check the links, and names `recover` ([950](0950-a-node-that-is-up-and-not-heard.md)).

**Test.** `test_a_rebooted_replica_gets_its_entries_from_a_node_whose_large_packets_are_lost` with 16 shards, unchanged. By hand, 24 runs with 8 to 64 shards and limits of 1,280 and 1,400 bytes all saved a push within 28 s.

**Attacked.** With real nodes. Under TLS, 16 shards and a limit of 1,280 bytes, a push was saved after 26 s. Over IPv4 and IPv6 alike, both ends of these connections have the small segments, and no others do.
Where the system refuses the option, the cluster serves with full segments, and says nothing of it. Three idle nodes with 64 shards on loopback sent 410 packets a second in place of 111, for the same bytes.
