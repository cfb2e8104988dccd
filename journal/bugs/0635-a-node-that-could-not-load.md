# 0635: A node that could not load its rows stopped all pushes, even once they were dropped

**How it showed.** One node of three was restarted with a limit below its rows. The large table was dropped, as `status` advised, and its shards went on refusing pushes for good.

**Cause.** Since [442](0442-a-voter-returned-past-its-limit.md) a replica waits for room, and its node then counts as full. Its checkpoint and log lead through the table before they reach the drop. Only a replica in its group took a copy instead.

**Fix.** One that loads or replays does so too, on the same terms: it has heard of a committed entry that it lacks, and after a reboot it has heard the other voters.

**Cost.** A node that is started with too low a limit by mistake, while the others go on, copies those shards anew once the limit is raised. Its checkpoints stay until then.

**Test.** `test_pushes_go_on_once_the_table_that_a_node_cannot_start_with_is_dropped`. `test_pushes_go_on_once_the_table_that_outgrew_a_voter_is_dropped` covers the replica in its group, and passed before.

**Attacked.** By reading and with a new story. It erased the last log with pushes that a rolled-back majority had lost ([720](0720-a-full-replica-erased-what-the-others-had-lost.md)). One that has halted, parts or retires never gets that far.
