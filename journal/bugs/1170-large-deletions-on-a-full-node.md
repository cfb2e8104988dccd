# 1170: Large deletions took a full node past its limit in four ways

The first fix below, with its waits, its tests and its planted bug, has been **undone** ([1171](1171-waits-that-outlasted-their-connections.md)). So [1043](1043-large-deletions-on-a-full-small-node.md) is open for all full nodes of 64 MiB.

**How it showed.** See [1043](1043-large-deletions-on-a-full-small-node.md): up to 76 MiB of 64, with parts of 4.5 MB and a node that restarts.

**Cause.** The last was found with a build that listed each large block.
1. After a second the gate let a message or a read pass, whatever the process held, and the next one a second later. Reads of the disk were not counted while under way.
2. To apply a deletion, the rows listed the place of each ID. That took half of its size again, and more than its size in a divided table.
3. A start read up to 32 MiB of entries that might be uncommitted, past the gate, and then loaded the rows beside them.
4. Eight checkpoints of small shards began in one tick, and cut 8 MiB of pieces.

**Fix.**
1. An overdraft must fit under the limit too, with a margin that shrinks as it waits, and sooner for peers (`node/memory.rs`). Only after 8 s is it read regardless, so that deletions never stop. Room is checked and taken in one step, also for the disk.
2. Each stripe picks its IDs from a large deletion as it goes (`table/pass.rs`).
3. A start reads three sixteenths of the slack at most.
4. No further checkpoint begins while the pieces of those under way may take a thirty-second of the slack.

**Cost.** Near the limit a large message waits for up to 8 s in place of one, and so does what is behind it in its lane. In the test's case as many deletions get through as before, and the peak is 57 MiB.
A large deletion is hashed once for each stripe. Under 1 GiB fewer checkpoints are written at once. Under 342 MiB, a node whose disk hangs while it loads can pass on fewer of its last entries.

**What it does not cover.** A node without room for two parts, which [1043](1043-large-deletions-on-a-full-small-node.md) keeps open.

**Test.** `test_large_deletions_take_no_full_node_past_its_limit`, unchanged. In the order of the causes: `overdrafts_stay_within_the_limit_and_leave_room_for_peers_until_nothing_moves`,
`a_large_deletion_takes_no_memory_and_does_what_small_ones_do`, and a further case in `a_start_leaves_the_longest_runs_of_uncommitted_entries_on_the_disk_if_they_are_much`. The fourth has no test of its own. Planted: `overdraft-past-the-limit`.

**Attacked.** The first fix broke, by running. The second held against sections of at most 16,384 IDs, on random input with repeats, stripes, cuts, copies, changes, admission and expiry (`table/tests/large_deletions.rs`).
The third was only read: what a start leaves out stays in the log and in its index, and is read when it is needed. It is missed only while the disk hangs during the load, as the cost says.
The fourth now has a story, `checkpoints_that_must_take_turns_all_come_and_a_stop_misses_none`.
