# 0352: A leader forgot the pushes that it declined before it counted its first second

**How it showed.** With `expire_after=4`, a push was declined for 20 s after `recover`, as the group had too few replicas. The group regrew during the client's pause of 8 s, and the row expired.

**Cause.** A leader noted declined pushes only once it had begun to count, which it does not while it lacks replicas or its log is full. Its wait of 12 s ([290](0290-a-new-leader-and-pushes-that-wait.md)) had run out by then.

**Fix.** It notes them from its election on, unless it has seen that no table's rows expire.

**Test.** The story `a_row_outlives_the_pause_of_a_client_that_was_declined_until_the_group_had_regrown`.

**Cost.** None.

**Attacked.** The story fails without the fix. Nothing checked any longer that the leader passes its oldest unanswered push to the rule of aging, since a second also waits for the one before it.
`a_row_outlives_the_line_in_which_its_push_waits` now does: sweeps are committed there while the push waits. It catches the planted bugs `ages-while-pushes-wait` and `ages-past-the-line`.

**Attacked** again, with a push that is declined just before the first such table arrives. A row expired ([771](0771-pushes-declined-before-their-table.md)).
