# 4091: `recover --from` took an altered admission or wire in silence

**Found by** the tester of the operator's tools.

**How it showed.** `admit_after` was raised after the snapshot. After the replay, 509 of 1,000 rows were 0 and not -3. With a new wire of `int8` they were rounded.

**Cause.** 3303 refused only an altered optimizer, but a replay also uses the present admission and wire.

**Fix.** The command refuses those too, before it changes anything.

**Cost.** Such a table needs `--same-table`, or a later snapshot.

**Test.** `test_a_change_that_a_replay_would_show_is_refused`.
