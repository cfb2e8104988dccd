# 3303: `recover --from` took an altered table in silence

**Found by** the tester of operations. Clipping was added after a snapshot. After the replay, the loaded shard had 2.5 where it had had 3.5.

**Cause.** The comparison of definitions excused whatever had been altered. But a replay uses the present optimizer.

**Fix.** The command refuses a table whose optimizer differs, before it changes anything. `--same-table` accepts it. A changed learning rate is only named in the plan, since every schedule changes it, and the replay can set it again.

**Cost.** One more option in that case.

**Test.** `tests/test_altered_since_snapshot.py`.
