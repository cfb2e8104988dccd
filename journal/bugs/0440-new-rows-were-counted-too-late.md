# 0440: New rows were counted a tick after they had been made

**How it showed.** Two workers' steps of 470,000 new IDs, with Adam and int8, took all three replicas to 1,900 MiB under a limit of 1 GiB, and again at each start.

**Cause.** A leader asked only whether a node was full already. What was under way was bounded in bytes on the wire, and a row takes up to twelve times those.

**Fix.** A leader logs a push only into room that the voters have given it (`replica/memory.rs`, `replica/group/room.rs`). Half of a node's free memory goes out as equal shares, in each status, and every ID counts
against those as a new row. Beyond its share a push is looked up in the leader's rows, so one to rows that exist goes on however large it is. If it still needs more, each node promises that from the other half, or declines, and the push is refused.
A majority must have room, and so must any other voter that keeps up. Equal shares alone would refuse a restore, which fills one shard at a time.

**Cost.** Protocol 8: a status has about ten bytes more. A push beyond its share waits for the entries before it and for the lookup, and two to four ticks more if it needs a promise. A voter that falls silent can hold such a push
for an election timeout. One shard's part cannot count on more than half of its node's free memory. Shares are not taken back when a promise is given, and a new leader does not know its forerunner's charges, so [442](0442-a-voter-returned-past-its-limit.md) is the last resort.

**Test.** `test_pushes_of_new_rows_are_refused_before_the_memory_limit_is_reached`, `test_a_push_is_refused_before_its_rows_pass_the_memory_limit`, `test_near_the_limit_large_pushes_go_on_unless_they_add_too_many_rows`,
`test_the_kernel_kills_no_node_that_fills_up_or_starts_full`, and the scenarios `growth` and `growth-int8`. Planted: `push-logged-without-room`.

**Attacked.** Eight workers filled six clusters of 64 to 256 MiB with large steps, five times each, half of them beside a paused leader. No node passed its limit, the replicas stayed equal, and each drop ended the refusals. Random seeds now reach these paths ([638](0638-seeds-that-lack-room.md)).
That a new leader does not know its forerunner's charges was only read. It matters for a tick or two after a handover, and no run showed harm. Clusters that the earlier program had filled within their limits start again; for the others see [637](0637-status-advised-to-wait-for-a-load.md).
