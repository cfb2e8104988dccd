# 6200: One paused follower stalled a third of the workers for ten seconds (H108, K39)

**Found by** the tester of the known issues.

**How it showed.** 200 workers pulled at once over narrow links, and a follower paused. Although the links were wide from then on, 49 to 70 pulls still waited a second later, and the last ended after 8 to 10 s.

**Cause.** A node tells a waiting pull by when it will say more, up to 12 s ahead. Until then the client neither hedged nor probed, and nobody else could tell it of the pause.
A push that lay at a paused entry node had the same gap. Among 3,000 workers it was left alone for 3 s, and a follower's pause causes no election that the client could hear of.

**Fix.** Such a request leaves a question with another replica, which answers once it misses the node. [6210](../decisions/6210-witnesses.md) has the options.

**Tests.** `tests/overload/test_line_at_a_paused_node.py`, the story `pulls_in_line_at_a_silent_node_hear_of_that_from_the_others_and_no_busy_node_is_called_silent`, and the client's tests in `queued.rs` and `entry.rs`.
The first used to assert a time. It now asserts that more pulls leave on the news than at the end of their notice.

**Cost.** One packet for each worker and node, once for each connection. The question belongs to level 4, so a witness of 0.5.0 is not asked, and the old wait remains beside it.
