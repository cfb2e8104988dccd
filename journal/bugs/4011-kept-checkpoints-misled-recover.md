# 4011: The checkpoints of replaced histories misled `recover` (open in part)

**Found by** the tester of [4010](4010-replicas-gave-way-to-a-map.md).

**How it showed.** A node that was down during a `recover` returned after the shard had lost its majority again. Since 4010 it keeps its rows.

1. `recover --from` started from them, and left a later snapshot unused.
2. After a `recover` from a present voter, they held up pulls, as a surviving majority does.
3. If the replica retired between two ticks, its checkpoint stayed until the map changed, though all voters were up.
4. After an earlier `--from`, a second `recover` in a row preferred them to a voter with 20 more pushes.

**Cause.** `recover` compared the remains only with each other, and not with the map's history. In the last case, a group that has not regrown lets every replaced history compete by its count of pushes, and `--from` starts that count anew.

**Fix.** Remains whose successor grew to a majority give way to a snapshot, and are no survivors beside later remains. Nodes look for such checkpoints at their ticks. As before 4010, `--from` thus takes the snapshot even if it is the older. That loses pushes too, and is open.

**Left.** The last case loses pushes. It is older than 4010, which adds one order of events that leads to it. We kept 4010, whose loss needs fewer faults and deletes all rows. To let only the preceding history compete would lose pushes elsewhere, so that was not built. The count must go on across a `--from`.

**Tests.** `tests/test_replaced_histories.py`, and `tests/known_issues/test_replaced_history_wins.py`, which is expected to fail.
