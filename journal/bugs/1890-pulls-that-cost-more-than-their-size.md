# 1890: Pulls that cost more than their size said starved training

**How it showed.** On a saturated machine, a worker made 334 steps alone and 9 beside a reader's huge pulls. That test compared rates, so the machine was blamed,
and the test was replaced by one of order. But the new one sends a single pull on each connection, to one thread, and so says nothing about a flood.

**Cause.** [1058](1058-huge-pulls-are-spaced-out.md) spaced huge pulls by an estimate alone. Once a pull takes four times its estimate, the next follows at once.
A slow machine does that, and so does a table on any machine: rows that are absent must be drawn, and the estimate counted the answer's bytes, of which int8 has a quarter.

**Fix.** While a node takes pushes, one huge pull is under way at a time, and the rest after it is at least three times what it took. The estimate counts weights, whatever the wire.
And a pull of over a millisecond takes a large permit, however few its IDs are.

Steps of a worker in 3 s, once for each line, on a busy machine. Alone it made 200. The wide table has 4,096 weights, `Normal` and int8, and no rows.

| connections, and each pull | before | now |
|---|---|---|
| 8, with 4,000 wide rows | 7 | 169 |
| 8, with 1,000 wide rows | 6 | 195 |
| 100, with 290 wide rows, which is just under huge | | 89 |
| 100, with 58 wide rows, which is just under large | | 43 |
| 8, with a million rows of 4 floats | 167 and 194 | 188 |

**Cost.** The time that a pull takes includes its wait behind pushes, so huge pulls get less than a quarter on a shard that is behind. That was not measured.
Pulls under the bounds are not timed, and a flood of them still slows a worker to a fifth.

**Test.** `a_pull_that_takes_longer_than_its_size_says_is_followed_by_a_longer_rest`, and `test_pulls_that_cost_more_than_their_size_says_leave_the_shard_to_training_too`, both of whose cases failed without the fix.
