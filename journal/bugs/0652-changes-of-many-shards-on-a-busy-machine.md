# 0652: `changes` of 512 healthy shards ran out of time on a busy machine

**How it showed.** The first call of `test_changes_keeps_its_timeout_while_one_node_of_three_is_silent` failed after 30 s, before any fault. With four such clusters at once on a loaded machine, two calls of twelve did.

**Cause.** There were two. Since [466](0466-a-follower-used-up-its-connections.md) a node got eight requests at a time. Each few barriers then cost it a round, whose work grows with its shards, so a call took 6 to 7 s where it had taken 1 to 2. And if one shard was missing after an attempt of 10 s, the pages of all the others were thrown away.

**Fix.** Requests with small answers have 48 turns of their own at each node, and the call takes 1 to 2 s again. A call keeps its pages from one attempt to the next.

That call failed once more afterwards, beside four cold builds at a load of 250 on 32 cores. The nodes' logs showed shards without a leader for 8 s, and elections: the cluster itself was starved. The test is unchanged.

**Cost.** A reader may hold 56 connections to a node. `changes` of 0.2.0 could hold 64.

**Test.** `many_barriers_wait_at_a_node_together`, `test_changes_keeps_what_it_has_read_while_it_waits_for_other_shards`.

**Attacked.** By reading only. Kept pages are all from the same call and table, and no batch is made while one is missing. It held.

By running, later: with the pages thrown away after each attempt again, the test in Python fails in 2 runs of 2. With eight turns for small requests, the other fails too.
