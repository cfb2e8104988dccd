# 3822: A table alone in its block kept saves refused

**Found by.** The developer who fixed 3733.

**How it showed.** `save` stayed refused after a replay, if a table's last push had been alone in its block, and earlier than in the first run.

**Cause.** Tables may have numberings of their own, and only a shared block counted as a sign that two have the same.

**Fix.** There is a second sign: the loop has counted up by one, and one table has left out just the numbers that the other had.
One case is left. If the rare table has batch 0 and the other has 1 to 9, the same calls could come from a loop with two counters, whose save must be refused.
No rule can be right for both, so the error now names the way out, a push with no IDs. Two counters that happen to take turns as one would are taken for one.

**Tests.** `test_torch_replay_saves.py`, and `known_issues/test_torch_late_tables.py` for what is left.

**Cost.** None.
