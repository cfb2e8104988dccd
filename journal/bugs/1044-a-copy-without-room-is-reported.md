# 1044: A copy without room needs no flag of its own

**How it showed.** As a suspicion from [980](0980-the-simulators-operator-missed-a-full-node.md): a replica whose entry or checkpoint finds no memory sets `short_of_room_since`, and one whose copy finds none does not.

**Why it is no bug.** A piece fails to fit only once the count is within a piece of one and a half overdrafts beyond the rows' limit. A piece is at most one overdraft, so the node is over its limit by then, and says so in its log and in `status`.
The flag also makes a replica begin a copy, which this one has, and stop taking entries. Its copy takes entries only while their backlog is within bounds.

**Not covered.** Rows of a restore do not count as being over the limit, since the restore is given up instead. If its tables cannot be dropped either, a copy might stand still without that message. No run has shown it.

**Test.** `a_shard_whose_majority_needs_a_copy_without_room_returns_when_the_limit_is_raised` and `a_node_without_room_for_a_piece_of_a_copy_is_over_its_limit`, both unchanged.
