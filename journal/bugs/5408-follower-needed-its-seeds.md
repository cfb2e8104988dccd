# 5408: A follower made no copy while the node in `--to` was down

**Found by** the tester of plain use (H122).

**How it showed.** Existing copies went on, but no new one appeared and none was dropped.

**Cause.** `Admin::latest_map` and the follower's second connection used only the given addresses.

**Fix.** Both start from the client's map. An `Admin` also remembers its last map, for commands that ask again after their seed has died.

**Tests.** `test_copies_come_and_go_while_the_nodes_that_the_follower_was_given_are_down` and `a_command_goes_on_through_the_map_once_the_node_that_it_was_given_has_left`.
