# 0469: `changes` failed or outlasted its timeout while one node was silent

**How it showed.** With an old cursor and `timeout=5` every call failed. With 512 shards, `timeout=1` took over 6 s.

**Cause.** Each shard found the silent node by itself, waited for it in every round, and had at least a second anew.

**Fix.** The call has one deadline. The next voter is asked beside a late one, and a silent node is remembered, asked last, and not waited for once it has been silent for the time of the search.

**Cost.** With a timeout under half a second, all shards share one second, where each had its own.

**Test.** `test_changes_keeps_its_timeout_while_one_node_of_three_is_silent`, `test_an_old_cursor_starts_over_while_one_node_of_three_is_silent`.

**Attacked.** `Feed::read` was read for endless loops and pages that go back, and run under random pauses with one node hidden. Nothing was found there. Its first test failed on a busy machine: see [652](0652-changes-of-many-shards-on-a-busy-machine.md).
